#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "punctual/cli/arguments.hpp"

// A command is one file, NAME_command.cpp, that defines a Command and registers it:
//
//     const Registration<LinksCommand> links_command{"links", "List every audible link as CSV"};
namespace punctual::cli {

enum class ExitStatus {
    ok = 0,         ///< Done, and every promise was kept.
    broken = 1,     ///< A promise was broken, or what was asked did not happen.
    bad_input = 2,  ///< A mistake in the files or arguments.
    failed = 3,     ///< The machine or Punctual itself failed, so there is no result.
};

/// Does `work` and flushes its output. What it throws is printed, and becomes the status.
ExitStatus to_its_end(const std::function<ExitStatus()>& work);

class Command {
public:
    virtual ~Command() = default;
    /// Binds the command's members to its arguments.
    virtual void declare(Arguments& arguments) = 0;
    /// Throws BadInput for the user's mistakes. Any other exception ends the program as `failed`.
    virtual ExitStatus run() = 0;
};

struct CommandEntry {
    std::string name;
    std::string summary;
    std::function<std::unique_ptr<Command>()> make;
};

std::vector<CommandEntry>& commands();

template <class Kind>
struct Registration {
    Registration(const char* name, const char* summary) {
        commands().push_back({name, summary, [] { return std::make_unique<Kind>(); }});
    }
};

}  // namespace punctual::cli
