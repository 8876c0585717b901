#pragma once

#include <algorithm>
#include <array>
#include <system_error>

#include "punctual/plant/plant.hpp"

namespace punctual {

/// The machine failed to read a file that may well be sound. A program that ends for it is worth starting again.
class UnreadableFile : public BadInput {
public:
    using BadInput::BadInput;
};

/// As against a file that is missing, forbidden or of the wrong type, which the user has to mend.
inline bool is_fault_of_machine(std::error_code error) {
    constexpr std::array faults{EIO, ESTALE, ETIMEDOUT, ENOMEM, EMFILE, ENFILE};
    return std::ranges::count(faults, error.value()) > 0;
}

}  // namespace punctual
