#pragma once

#include <vector>

#include "punctual/core/ids.hpp"

namespace punctual::mesh {

/// A value for every address, which is `Value{}` until it is set. Addresses are given out in order, so a lookup is an
/// index. Setting a new address may move all the values.
template <class Value>
class ByAddress {
public:
    Value& operator[](Address node) {
        if (number(node) >= cells_.size()) cells_.resize(number(node) + std::size_t{1});
        return cells_[number(node)].value;
    }
    [[nodiscard]] const Value& of(Address node) const {
        return number(node) < cells_.size() ? cells_[number(node)].value : unset_;
    }

private:
    /// A vector of bare `bool` has no references.
    struct Cell {
        Value value{};
    };

    static inline const Value unset_{};
    std::vector<Cell> cells_;
};

/// True for these nodes.
inline ByAddress<bool> flags_of(const auto& nodes) {
    ByAddress<bool> flags;
    for (const Address node : nodes) flags[node] = true;
    return flags;
}

}  // namespace punctual::mesh
