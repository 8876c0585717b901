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

constexpr int signature = SIGUSR1;

pid_t fork_executor(const std::function<void()>& deed) {
    const pid_t parent = getpid();
    // The copy keeps the signature blocked, so that it stays pending.
    sigset_t signals;
    sigset_t before;
    sigemptyset(&signals);
    sigaddset(&signals, signature);
    pthread_sigmask(SIG_BLOCK, &signals, &before);
    const pid_t child = fork();
    if (child != 0) pthread_sigmask(SIG_SETMASK, &before, nullptr);
    net::require_success(child >= 0, "cannot start a process");
    if (child > 0) return child;
    try {
        // Out of reach of signals to the parent's group, and of whoever waits for the end of its output.
        setsid();
        const net::Descriptor nowhere = net::open_file("/dev/null", O_RDWR);
        for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) dup2(nowhere.number(), stream);
        while (getppid() == parent) std::this_thread::sleep_for(50ms);
        sigpending(&signals);
        if (sigismember(&signals, signature) == 1) deed();
    } catch (const std::exception&) {
        _exit(EXIT_FAILURE);
    }
    _exit(EXIT_SUCCESS);
}

}  // namespace

LastWill::LastWill(const std::function<void()>& deed) : executor_(fork_executor(deed)) {}

void LastWill::sign() const { kill(executor_, signature); }

LastWill::~LastWill() {
    kill(executor_, SIGKILL);
    waitpid(executor_, nullptr, 0);
}

}  // namespace punctual::change
