#include "punctual/plant/toml_section.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "punctual/plant/toml_size.hpp"

namespace punctual {

std::optional<toml::table> parse_toml(std::string_view text, const std::string& file, Mistakes& mistakes) {
    if (!check_toml_size(text, file, mistakes)) return std::nullopt;
    try {
        return toml::parse(text);
    } catch (const toml::parse_error& error) {
        mistakes.add(file, error.source().begin.line, fmt::format("not valid TOML: {}", error.description()));
        return std::nullopt;
    }
}

bool TomlValue::is(bool right_type, std::string_view wanted) const {
    if (!right_type) place_.blame(fmt::format("{} must be {}", key_, wanted));
    return right_type;
}

std::optional<double> TomlValue::number(limits::Range range) const {
    if (!present() || !is(node_->is_number(), "a number, without quotes")) return std::nullopt;
    const auto* integer = node_->as_integer();
    return place_.within(
        key_, integer != nullptr ? static_cast<double>(integer->get()) : node_->as_floating_point()->get(), range);
}

std::optional<double> TomlValue::whole(limits::Range range) const { return place_.whole(key_, number(range)); }

std::optional<std::uint64_t> TomlValue::seed() const {
    if (!present() || !is(node_->is_integer() && node_->as_integer()->get() >= 0, "a whole number from 0")) {
        return std::nullopt;
    }
    return node_->as_integer()->get();
}

std::optional<std::string_view> TomlValue::text() const {
    if (!present() || !is(node_->is_string(), "text in quotes")) return std::nullopt;
    return node_->as_string()->get();
}

std::optional<std::size_t> TomlValue::choice(std::span<const std::string_view> choices) const {
    const auto word = text();
    return word ? place_.choose(key_, *word, choices) : std::nullopt;
}

std::vector<TomlValue> TomlValue::list() const {
    std::vector<TomlValue> values;
    if (!present() ||
        !is(node_->is_array(), node_->is_table() ? "headed by double brackets, [[like this]]" : "a list in brackets")) {
        return values;
    }
    for (const toml::node& node : *node_->as_array()) {
        values.emplace_back(&node, key_, Place{place_.mistakes, place_.file, node.source().begin.line});
    }
    return values;
}

std::vector<TomlValue> TomlValue::filled_list() const {
    if (present() && node_->is_array() && node_->as_array()->empty()) place_.blame(fmt::format("{} is empty", key_));
    return list();
}

std::vector<std::uint8_t> TomlValue::channels() const {
    std::vector<std::uint8_t> channels;
    for (const TomlValue& value : filled_list()) {
        const auto channel = value.whole(limits::channel);
        if (!channel) continue;
        if (std::ranges::count(channels, *channel) > 0) {
            value.place().blame(fmt::format("channel {} is listed twice", *channel));
        } else {
            channels.push_back(static_cast<std::uint8_t>(*channel));
        }
    }
    return channels;
}

const toml::table* TomlValue::table() const {
    return present() && is(node_->is_table(), "a table of keys") ? node_->as_table() : nullptr;
}

Place TomlSection::place_of(const toml::node& node) const {
    return {place_.mistakes, place_.file, node.source().begin.line};
}

TomlValue TomlSection::optional(std::string_view key) {
    known_.push_back(key);
    const toml::node* node = table_.get(key);
    return {node, key, node == nullptr ? place_ : place_of(*node)};
}

TomlValue TomlSection::required(std::string_view key) {
    if (!table_.contains(key)) missing_.push_back(key);
    return optional(key);
}

void TomlSection::finish() {
    for (const auto& [key, node] : table_) {
        if (std::ranges::count(known_, key.str()) > 0) continue;
        place_of(node).blame(fmt::format("unknown key {}{}", shown(key.str()), advice(key.str(), known_)));
        if (const auto meant = nearest(key.str(), known_)) std::erase(missing_, *meant);
    }
    for (const std::string_view key : missing_) place_.blame(fmt::format("{} is missing", key));
}

}  // namespace punctual
