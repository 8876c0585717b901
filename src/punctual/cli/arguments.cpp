#include "punctual/cli/arguments.hpp"

#include <CLI/CLI.hpp>
#include <cmath>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <type_traits>

#include "punctual/plant/complex.hpp"

namespace punctual::cli {

Argument Argument::required() { return Argument(*option_->required()); }
Argument Argument::one_of(const std::vector<std::string>& choices) {
    return Argument(*option_->check(CLI::IsMember(choices)));
}
Argument Argument::between(double least, double most) {
    // CLI::Range lets "nan" pass.
    const auto refuse_nan = [](const std::string& text) {
        return std::isnan(std::strtod(text.c_str(), nullptr)) ? text + " is not a number" : std::string();
    };
    return Argument(*option_->check(refuse_nan)->check(CLI::Range(least, most).description("")));
}
Argument Argument::called(const std::string& value_name) { return Argument(*option_->type_name(value_name)); }

namespace {

template <class Value>
struct Plain {
    using Type = Value;
};
template <class Value>
struct Plain<std::optional<Value>> {
    using Type = Value;
};

// CLI11 2.1 reads "-1" into a 64-bit unsigned value as its largest number.
std::string refuse_negative(const std::string& text) { return text.starts_with('-') ? text + " is negative" : ""; }

bool continues_list(const CLI::Option& option, const std::string& word) {
    std::error_code unreadable;
    const std::filesystem::path path(word);
    // Other folders may bear a node's name, as those from `provision` do.
    const bool is_input =
        exists(is_directory(path, unreadable) ? path / "plant.toml" : path, unreadable) || is_complex(path);
    const bool lacks_value = option.get_type_name() == "KEY=VALUE" && word.find('=') == std::string::npos;
    return !word.starts_with('-') && !is_input && !lacks_value;
}

}  // namespace

std::vector<std::string> repeat_list_options(const CLI::App& command, const std::vector<std::string>& words) {
    std::vector<std::string> repeated;
    for (auto word = words.begin(); word != words.end();) {
        const std::string& name = *word++;
        repeated.push_back(name);
        const CLI::Option* option = name.starts_with("--") ? command.get_option_no_throw(name) : nullptr;
        if (option == nullptr || option->get_expected_max() <= 1 || word == words.end()) continue;
        repeated.push_back(*word++);
        while (word != words.end() && continues_list(*option, *word)) repeated.insert(repeated.end(), {name, *word++});
    }
    return repeated;
}

template <class Value>
Argument Arguments::add(const std::string& name, Value& value, const std::string& help) {
    using Type = typename Plain<Value>::Type;
    CLI::Option* option = nullptr;
    if constexpr (std::is_same_v<Type, std::filesystem::path>) {
        // Through a string, because a path's own >> stops at the first space.
        option = app_->add_option_function<std::string>(
            name, [&value](const std::string& text) { value = text; }, help);
        option->type_name("PATH");
    } else {
        option = app_->add_option(name, value, help);
    }
    if constexpr (std::is_arithmetic_v<Value> || std::is_same_v<Value, std::string>) option->capture_default_str();
    if constexpr (std::is_unsigned_v<Type>) option->check(refuse_negative);
    // One value each time that the option is given, so that it does not swallow the positional arguments after it.
    // With extra arguments allowed, CLI11 would also read a name such as [V1] as a list, and drop its brackets.
    if (std::is_same_v<Type, std::vector<std::string>> && !option->nonpositional()) {
        const int endless = CLI::detail::expected_max_vector_size;
        option->expected(endless, endless)->take_all();
    }
    option->allow_extra_args(false);
    return Argument(*option);
}

template Argument Arguments::add(const std::string&, std::string&, const std::string&);
template Argument Arguments::add(const std::string&, std::filesystem::path&, const std::string&);
template Argument Arguments::add(const std::string&, double&, const std::string&);
template Argument Arguments::add(const std::string&, int&, const std::string&);
template Argument Arguments::add(const std::string&, std::uint16_t&, const std::string&);
template Argument Arguments::add(const std::string&, std::uint32_t&, const std::string&);
template Argument Arguments::add(const std::string&, std::uint64_t&, const std::string&);
template Argument Arguments::add(const std::string&, std::optional<std::string>&, const std::string&);
template Argument Arguments::add(const std::string&, std::optional<std::filesystem::path>&, const std::string&);
template Argument Arguments::add(const std::string&, std::optional<double>&, const std::string&);
template Argument Arguments::add(const std::string&, std::optional<std::uint16_t>&, const std::string&);
template Argument Arguments::add(const std::string&, std::optional<std::uint64_t>&, const std::string&);
template Argument Arguments::add(const std::string&, std::vector<std::string>&, const std::string&);

void Arguments::flag(const std::string& name, bool& value, const std::string& help) {
    app_->add_flag(name, value, help);
}
void Arguments::footer(const std::string& text) { app_->footer(text); }
void Arguments::hide() { app_->group(""); }

}  // namespace punctual::cli
