#pragma once

#include <boost/container/static_vector.hpp>
#include <span>

#include "punctual/core/prefetch.hpp"

namespace punctual {

/// The pieces of an object's state that most of its events read. That state is a tree of pointers, so its cache misses
/// would come one after another. From this flat list they all overlap.
///
/// The list is only a hint and changes no result. It may lack pieces, or name some that have been freed since.
class HotMemory {
public:
    void add(const auto&... objects) { (add_bytes(std::as_bytes(std::span(&objects, 1))), ...); }
    /// Adds what lies in these vectors, or their first items if they are long.
    void add_items(const auto&... vectors) { (add_first(std::span(vectors)), ...); }
    void clear() { pieces_.clear(); }

    [[gnu::always_inline]] void prefetch() const {
        for (const std::span<const std::byte> piece : pieces_) prefetch_bytes(piece);
    }

private:
    static constexpr std::size_t most_pieces = 48;
    static constexpr std::size_t most_item_bytes = 512;

    /// An empty vector counts as one item long, since the next is written there.
    template <class Item>
    void add_first(std::span<Item> items) {
        if (items.data() == nullptr) return;
        const auto bytes = std::as_bytes(std::span(items.data(), std::max<std::size_t>(items.size(), 1)));
        add_bytes(bytes.first(std::min(bytes.size(), most_item_bytes)));
    }
    void add_bytes(std::span<const std::byte> bytes) {
        if (pieces_.size() < most_pieces) pieces_.push_back(bytes);
    }

    boost::container::static_vector<std::span<const std::byte>, most_pieces> pieces_;
};

}  // namespace punctual
