#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "punctual/plant/limits.hpp"
#include "punctual/plant/words.hpp"

namespace punctual {

/// Gathers every mistake in a user's files, so that one run shows them all.
class Mistakes {
public:
    /// `line` is 0 for the file as a whole.
    void add(const std::string& file, std::size_t line, const std::string& cause);
    /// If that is the machine's fault, what is thrown is an `UnreadableFile`.
    void add_read_error(const std::string& file, std::error_code error);
    [[nodiscard]] std::size_t count() const { return count_; }
    /// Throws BadInput, with the files in the order of their first mistake and each file's lines in order.
    void throw_if_any();

private:
    struct Mistake {
        std::size_t file;
        std::size_t line;
        std::string cause;
    };
    static constexpr std::size_t most_listed = 1000;

    std::vector<std::string> files_;
    std::vector<Mistake> listed_;
    std::size_t count_ = 0;
    bool machine_failed_ = false;
};

/// A line of a user's file, with the checks that values get in every kind of file. A check that fails adds a mistake.
struct Place {
    Mistakes& mistakes;
    const std::string& file;
    std::size_t line = 0;

    void blame(const std::string& cause) const { mistakes.add(file, line, cause); }
    [[nodiscard]] std::optional<double> within(std::string_view key, double value, limits::Range range) const;
    [[nodiscard]] std::optional<double> whole(std::string_view key, std::optional<double> value) const;
    /// The place of `word` among `choices`, in any letter case.
    [[nodiscard]] std::optional<std::size_t> choose(std::string_view key, std::string_view word,
                                                    std::span<const std::string_view> choices) const;
    /// `kind` is what the names are, such as "device".
    [[nodiscard]] std::optional<std::size_t> look_up(std::string_view kind, std::string_view name,
                                                     const NameIndex& names) const;
    void check_name(std::string_view kind, std::string_view name) const;
    void check_file_name(std::string_view kind, std::string_view name) const;
};

/// A UTF-8 file's text, without its byte-order mark.
std::optional<std::string> read_text(const std::filesystem::path& file, Mistakes& mistakes,
                                     std::size_t most_bytes = limits::file_bytes);
void drop_byte_order_mark(std::string& text);

}  // namespace punctual
