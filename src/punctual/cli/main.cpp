#include <CLI/CLI.hpp>
#include <algorithm>
#include <iostream>

#include "punctual/cli/command.hpp"
#include "punctual/plant/plant.hpp"
#include "punctual/plant/words.hpp"

namespace punctual::cli {

namespace {

void require_command(std::string_view word) {
    std::vector<std::string_view> names;
    for (const CommandEntry& entry : commands()) names.emplace_back(entry.name);
    if (std::ranges::count(names, word) > 0) return;
    const auto meant = nearest(word, names);
    throw BadInput("there is no command " + shown(word) +
                   (meant ? "; did you mean " + shown(*meant) + "?" : "; `punctual --help` lists them"));
}

ExitStatus run_command_line(int argc, char** argv) {
    CLI::App app("Punctual carries readings and valve commands across a radio mesh within their deadlines.",
                 "punctual");
    app.set_version_flag("--version", "punctual " PUNCTUAL_VERSION);
    app.require_subcommand(0, 1);

    std::ranges::sort(commands(), {}, &CommandEntry::name);
    std::vector<std::pair<CLI::App*, std::unique_ptr<Command>>> choices;
    for (const CommandEntry& entry : commands()) {
        auto& [parser, command] = choices.emplace_back(app.add_subcommand(entry.name, entry.summary), entry.make());
        Arguments arguments(*parser);
        command->declare(arguments);
    }
    app.footer(
        "Exit status: 0 if every promise was kept, 1 if one was broken, 2 for bad input, 3 for any other failure.");

    std::vector<std::string> words(argv + 1, argv + argc);
    // CLI11 takes -0.5 for a number, but -.5 for an option.
    for (std::string& word : words) {
        if (word.starts_with("-.")) word.insert(1, "0");
    }
    if (!words.empty() && !words[0].starts_with('-')) {
        require_command(words[0]);
        words = repeat_list_options(*app.get_subcommand(words[0]), words);
    }
    try {
        std::ranges::reverse(words);  // CLI11 takes them last first.
        app.parse(words);
    } catch (const CLI::ParseError& error) {
        return app.exit(error) == 0 ? ExitStatus::ok : ExitStatus::bad_input;
    }
    for (const auto& [parser, command] : choices) {
        if (parser->parsed()) return command->run();
    }
    std::cerr << app.help();
    return ExitStatus::bad_input;
}

}  // namespace
}  // namespace punctual::cli

int main(int argc, char** argv) {
    using namespace punctual::cli;
    return static_cast<int>(to_its_end([&] { return run_command_line(argc, argv); }));
}
