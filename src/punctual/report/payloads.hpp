#pragma once

#include <cstdint>
#include <string>

#include "punctual/record/paged_vector.hpp"

namespace punctual::report {

using PayloadId = std::uint32_t;

/// Numbers a flow's distinct payloads from 0, in a hash table that need not fit in memory.
class Payloads {
public:
    PayloadId id_of(ByteView payload);
    [[nodiscard]] std::string bytes_of(PayloadId id) const;
    [[nodiscard]] std::size_t size() const { return starts_.size() - 1; }

private:
    struct Slot {
        std::uint32_t hash = 0;  ///< Odd, unless the slot is free.
        PayloadId id = 0;
    };

    /// The first place for that hash which is free, or whose payload is `wanted`.
    [[nodiscard]] std::size_t find(std::uint32_t hash, const auto& wanted) const;
    void grow();

    PagedVector<char> bytes_;
    PagedVector<std::size_t> starts_{1};  ///< In `bytes_`, of each payload and of the next.
    PagedVector<Slot> slots_{256};
};

}  // namespace punctual::report
