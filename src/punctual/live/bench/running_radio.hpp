#pragma once

#include "punctual/plant/plant.hpp"

// The radio settings that `punctual run` began with, as a word of the air's command line. An air that it starts again
// takes these, since the plant's own files may have been edited meanwhile.
namespace punctual::live {

inline constexpr std::string_view radio_option = "--radio";

std::string radio_word(const RadioSettings& radio);
/// Throws BadInput.
RadioSettings radio_in(const std::string& word);

}  // namespace punctual::live
