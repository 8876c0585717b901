#include "punctual/live/process/child_process.hpp"

#include <fmt/core.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <fstream>

#include "punctual/live/process/orders.hpp"

namespace punctual::live {
namespace {

// posix_spawn can't ask for the death signal, and a child that asked for itself might be stopped before it did.
// fork would copy the page tables a thousand times. The child makes only plain system calls before it execs.
// NOLINTBEGIN(clang-analyzer-security.insecureAPI.vfork, clang-analyzer-unix.Vfork)
[[gnu::noinline]] pid_t spawn(char* const* arguments, char* const* environment, int link,
                              ChildProcess::Session session) {
    const pid_t parent = getpid();
    const pid_t child = vfork();
    if (child != 0) return child;
    if (prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && getppid() == parent &&
        (session == ChildProcess::Session::own ? setsid() : setpgid(0, 0)) >= 0 &&
        dup2(link, supervisor_descriptor) == supervisor_descriptor &&
        close_range(supervisor_descriptor + 1, ~0U, 0) == 0) {
        execve(arguments[0], arguments, environment);
    }
    _exit(127);
}
// NOLINTEND(clang-analyzer-security.insecureAPI.vfork, clang-analyzer-unix.Vfork)

Duration duration_of(const timeval& time) { return std::chrono::seconds{time.tv_sec} + Duration{time.tv_usec}; }

}  // namespace

std::vector<char*> as_arguments(std::vector<std::string>& words) {
    std::vector<char*> arguments;
    arguments.reserve(words.size() + 1);
    for (std::string& word : words) arguments.push_back(word.data());
    arguments.push_back(nullptr);
    return arguments;
}

ChildProcess::ChildProcess(const std::vector<std::string>& command, const net::Descriptor& link, Session session) {
    net::require_success(access(command.front().c_str(), X_OK) == 0, command.front());
    std::vector<std::string> words = command;

    std::string supervised = fmt::format("{}=1", supervised_variable);
    std::vector<char*> environment{supervised.data()};
    for (char** variable = environ; *variable != nullptr; ++variable) environment.push_back(*variable);
    environment.push_back(nullptr);

    const pid_t child = spawn(as_arguments(words).data(), environment.data(), link.number(), session);
    net::require_success(child > 0, "starting a process");
    id_ = child;
}

ChildProcess::~ChildProcess() {
    signal(SIGKILL);
    while (id_ != 0 && waitpid(id_, nullptr, 0) < 0 && errno == EINTR) {
    }
}

void ChildProcess::signal(int number) const {
    if (id_ != 0) kill(id_, number);
}

std::size_t ChildProcess::own_memory_bytes() const {
    std::ifstream totals(fmt::format("/proc/{}/smaps_rollup", id_));
    std::size_t kibibytes = 0;
    for (std::string line; std::getline(totals, line);) {
        if (line.starts_with("Private_")) kibibytes += std::stoul(line.substr(line.find(':') + 1));
    }
    return kibibytes * 1024;
}

std::optional<ChildChange> next_change() {
    int status = 0;
    rusage usage{};
    const pid_t id = wait4(-1, &status, WNOHANG | WUNTRACED | WCONTINUED, &usage);
    if (id <= 0) return std::nullopt;
    if (WIFSTOPPED(status)) return ChildChange{id, ChildChange::Kind::stopped};
    if (WIFCONTINUED(status)) return ChildChange{id, ChildChange::Kind::continued};
    return ChildChange{id,
                       ChildChange::Kind::ended,
                       WIFEXITED(status) ? fmt::format("ended with status {}", WEXITSTATUS(status))
                                         : fmt::format("died of signal {}", WTERMSIG(status)),
                       duration_of(usage.ru_utime) + duration_of(usage.ru_stime),
                       WIFEXITED(status) && WEXITSTATUS(status) != 0,
                       status == 0};
}

}  // namespace punctual::live
