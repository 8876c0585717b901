#pragma once

#include <string>
#include <vector>

namespace CLI {
class App;
class Option;
}  // namespace CLI

// A thin front for CLI11, whose headers take longer to compile than any command does.
namespace punctual::cli {

class Argument {
public:
    explicit Argument(CLI::Option& option) : option_(&option) {}

    Argument required();
    Argument one_of(const std::vector<std::string>& choices);
    Argument between(double least, double most);
    /// What the help calls the value, such as "DIR".
    Argument called(const std::string& value_name);

private:
    CLI::Option* option_;
};

class Arguments {
public:
    explicit Arguments(CLI::App& app) : app_(&app) {}

    /// "--name" makes an option and "NAME" a positional argument. What `value` holds now is the default.
    /// arguments.cpp lists the types: strings, paths and numbers, optionals of those, and lists of strings.
    template <class Value>
    Argument add(const std::string& name, Value& value, const std::string& help);
    void flag(const std::string& name, bool& value, const std::string& help);
    /// Text below the options in the command's help, such as examples.
    void footer(const std::string& text);
    /// Leaves the command out of the list in `punctual --help`.
    void hide();

private:
    CLI::App* app_;
};

/// Rewrites a command's `--without A B` as `--without A --without B`, for each option that takes a list. A list ends at
/// the next option, file or plant's folder, and one of KEY=VALUE also at a word with no "=".
std::vector<std::string> repeat_list_options(const CLI::App& command, const std::vector<std::string>& words);

}  // namespace punctual::cli
