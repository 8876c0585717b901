#include "punctual/cli/command.hpp"

#include <cerrno>
#include <cstdio>
#include <iostream>
#include <system_error>

#include "punctual/host/log_line.hpp"
#include "punctual/plant/unreadable_file.hpp"

namespace punctual::cli {

std::vector<CommandEntry>& commands() {
    static std::vector<CommandEntry> entries;
    return entries;
}

ExitStatus to_its_end(const std::function<ExitStatus()>& work) {
    try {
        const ExitStatus status = work();
        // The end of the output is still in a buffer, and a full disk must not pass for a whole answer.
        if (std::fflush(stdout) != 0)
            throw std::system_error(errno, std::generic_category(), "cannot write the output");
        if (std::ferror(stdout) != 0) throw std::runtime_error("cannot write the output");
        return status;
    } catch (const BadInput& error) {
        host::flush_log();
        std::cerr << error.what() << '\n';
        const bool may_pass = dynamic_cast<const UnreadableFile*>(&error) != nullptr;
        return may_pass ? ExitStatus::failed : ExitStatus::bad_input;
    } catch (const std::exception& error) {
        host::flush_log();
        std::cerr << "punctual: " << error.what() << '\n';
        return ExitStatus::failed;
    }
}

}  // namespace punctual::cli
