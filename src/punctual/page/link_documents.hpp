#pragma once

#include "punctual/page/board.hpp"

namespace punctual::page {

/// At the step that is nearest to `wanted`: the links of the device at this place in full, or else a line for each of
/// the devices that most need attention.
std::string links_document(const Board& board, Board::Step wanted, std::optional<std::size_t> device);

}  // namespace punctual::page
