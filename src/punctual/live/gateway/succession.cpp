#include "punctual/live/gateway/succession.hpp"

#include <fmt/core.h>
#include <spawn.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <sstream>
#include <thread>

#include "punctual/host/log_line.hpp"
#include "punctual/live/process/child_process.hpp"
#include "punctual/live/process/orders.hpp"
#include "punctual/live/process/process_settings.hpp"

// NOLINTBEGIN(concurrency-mt-unsafe): the environment is changed only when no other thread runs.
namespace punctual::live {
namespace {

constexpr const char* deputy_variable = "PUNCTUAL_DEPUTY";
constexpr Duration rehearsal_limit = 20s;
constexpr Duration deputy_limit = 1s;

/// They wait while there is no handler for them.
void mask_signals(int how) {
    sigset_t signals;
    sigemptyset(&signals);
    for (const int signal : {SIGINT, SIGTERM, SIGHUP, hand_over_signal, restart_signal}) sigaddset(&signals, signal);
    pthread_sigmask(how, &signals, nullptr);
}

bool is_told_to_stop() {
    sigset_t pending;
    sigpending(&pending);
    return std::ranges::any_of(std::array{SIGINT, SIGTERM, SIGHUP, hand_over_signal},
                               [&](int signal) { return sigismember(&pending, signal) == 1; });
}

bool has_ended(pid_t child, int* status = nullptr) { return waitpid(child, status, WNOHANG) != 0; }

/// Also nothing if it is no child of this process.
std::optional<pid_t> living_deputy() {
    const char* named = std::getenv(deputy_variable);
    const pid_t deputy = named != nullptr ? std::stoi(named) : 0;
    return deputy > 0 && !has_ended(deputy) ? std::optional(deputy) : std::nullopt;
}

void end(pid_t child) {
    kill(child, SIGKILL);
    waitpid(child, nullptr, 0);
}

}  // namespace

Succession::Succession() : program_(installed_program()) {
    std::istringstream line(net::read_file("/proc/self/cmdline"));
    for (std::string word; std::getline(line, word, '\0');) words_.push_back(word);
}

bool Succession::rehearse(net::Loop& loop, const std::string& option) const {
    std::vector<std::string> words = words_;
    words.insert(words.begin() + 2, option);  // After the program and its command.
    pid_t child = 0;
    if (posix_spawn(&child, program_.c_str(), nullptr, nullptr, as_arguments(words).data(), environ) != 0) return false;
    int status = -1;
    bool ended = false;
    const net::Ticker look(loop, 5ms, [&] { ended = ended || has_ended(child, &status); });
    if (!loop.run_until([&] { return ended; }, rehearsal_limit)) end(child);
    return status == 0;
}

void Succession::begin(net::Loop& loop) const {
    mask_signals(SIG_BLOCK);
    const pid_t process = getpid();
    const pid_t deputy = loop.fork();
    if (deputy == 0) {
        if (prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || getppid() != process) std::_Exit(1);
        return mask_signals(SIG_UNBLOCK);
    }
    net::require_success(deputy > 0, "fork");
    setenv(deputy_variable, std::to_string(deputy).c_str(), 1);
    close_range(supervisor_descriptor + (std::getenv(supervised_variable) != nullptr ? 1 : 0), ~0U,
                CLOSE_RANGE_CLOEXEC);
    std::vector<std::string> words = words_;
    execv(program_.c_str(), as_arguments(words).data());
    // The loop is the deputy's now, so nothing may unwind.
    std::perror(program_.c_str());
    std::_Exit(3);
}

bool Succession::wait_after(const std::runtime_error& error) {
    static std::string last_error;
    if (!living_deputy()) return false;
    if (std::exchange(last_error, error.what()) != error.what())
        host::log_line(fmt::format("its deputy serves on while it tries its disk again: {}", error.what()));
    std::this_thread::sleep_for(100ms);
    if (!is_told_to_stop()) return true;
    dismiss_deputy();
    std::_Exit(0);
}

void Succession::complete() {
    mask_signals(SIG_UNBLOCK);
    dismiss_deputy();
}

void Succession::dismiss_deputy() {
    const std::optional<pid_t> deputy = living_deputy();
    if (!deputy) return;
    kill(*deputy, SIGTERM);
    for (const net::MachineTime limit = net::machine_now() + deputy_limit; !has_ended(*deputy);) {
        if (net::machine_now() > limit) return end(*deputy);
        std::this_thread::sleep_for(200us);
    }
}

}  // namespace punctual::live
// NOLINTEND(concurrency-mt-unsafe)
