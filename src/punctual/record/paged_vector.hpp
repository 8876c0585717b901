#pragma once

#include <array>
#include <iterator>
#include <memory>
#include <type_traits>
#include <vector>

#include "punctual/record/file.hpp"

namespace punctual {

/// A list of plain values that holds at most 1 MiB in memory, and the rest in a nameless file under TMPDIR.
template <class Value>
class PagedVector {
    static_assert(std::is_trivially_copyable_v<Value>);

public:
    struct Iterator {
        // NOLINTBEGIN(readability-identifier-naming): the standard's names.
        using value_type = Value;
        using difference_type = std::ptrdiff_t;
        // NOLINTEND(readability-identifier-naming)

        Value operator*() const { return (*list)[index]; }
        Iterator& operator++() { return *this = {list, index + 1}; }
        Iterator operator++(int) { return {list, index++}; }
        bool operator==(const Iterator&) const = default;

        const PagedVector* list = nullptr;
        std::size_t index = 0;
    };

    PagedVector() = default;
    explicit PagedVector(std::size_t count) {
        while (size_ < count) push_back({});
    }

    [[nodiscard]] std::size_t size() const { return size_; }
    [[nodiscard]] Iterator begin() const { return {this, 0}; }
    [[nodiscard]] Iterator end() const { return {this, size_}; }
    Value operator[](std::size_t index) const { return page(index / per_page).values[index % per_page]; }

    /// The reference is good only until the next use of this list.
    Value& edit(std::size_t index) {
        Page& held = page(index / per_page);
        held.changed = true;
        return held.values[index % per_page];
    }
    void push_back(const Value& value) { edit(size_++) = value; }

private:
    static constexpr std::size_t per_page = 1024 / sizeof(Value);
    static constexpr std::size_t most_pages = 1024;

    struct Page {
        std::size_t number = 0;
        bool changed = false;
        std::array<Value, per_page> values{};
    };

    Page& page(std::size_t number) const {
        const std::size_t place = number % most_pages;
        if (place == pages_.size()) pages_.push_back(std::make_unique<Page>(Page{number}));
        Page& held = *pages_[place];
        if (held.number == number) return held;
        if (!file_) file_.reset(new File(File::temporary()));  // NOLINT(modernize-make-unique): a File can't be moved.
        const std::span bytes(reinterpret_cast<std::uint8_t*>(held.values.data()), sizeof held.values);
        if (held.changed) file_->write_at(held.number * bytes.size(), bytes);
        // A page past the file's end is new, and each of its values is written before it is read.
        std::ignore = file_->read_at(number * bytes.size(), bytes);
        held.number = number;
        held.changed = false;
        return held;
    }

    std::size_t size_ = 0;
    mutable std::vector<std::unique_ptr<Page>> pages_;
    mutable std::unique_ptr<File> file_;
};

}  // namespace punctual
