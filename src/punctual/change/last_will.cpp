#include "punctual/change/last_will.hpp"

#include <fcntl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "punctual/core/time.hpp"
#include "punctual/net/files.hpp"

namespace punctual::change {
namespace {

pid_t fork_executor(const std::function<void()>& deed) {
    const pid_t parent = getpid();
    const pid_t child = fork();
    net::require_success(child >= 0, "cannot start a process");
    if (child > 0) return child;
    try {
        // Out of reach of signals to the parent's group, and of whoever waits for the end of its output.
        setsid();
        const net::Descriptor nowhere = net::open_file("/dev/null", O_RDWR);
        for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) dup2(nowhere.number(), stream);
        while (getppid() == parent) std::this_thread::sleep_for(50ms);
        deed();
    } catch (const std::exception&) {
        _exit(EXIT_FAILURE);
    }
    _exit(EXIT_SUCCESS);
}

}  // namespace

LastWill::LastWill(const std::function<void()>& deed) : executor_(fork_executor(deed)) {}

LastWill::~LastWill() {
    kill(executor_, SIGKILL);
    waitpid(executor_, nullptr, 0);
}

}  // namespace punctual::change
