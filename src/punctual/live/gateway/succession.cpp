#include "punctual/live/gateway/succession.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <spawn.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <sstream>
#include <thread>

#include "punctual/host/log_line.hpp"
#include "punctual/live/process/child_process.hpp"
#include "punctual/live/process/orders.hpp"
#include "punctual/live/process/process_settings.hpp"
#include "punctual/net/local_socket.hpp"

// NOLINTBEGIN(concurrency-mt-unsafe): the environment is changed only when no other thread runs.
namespace punctual::live {
namespace {

constexpr const char* deputy_variable = "PUNCTUAL_DEPUTY";
constexpr const char* socket_variable = "PUNCTUAL_DEPUTY_SOCKET";
constexpr Duration rehearsal_limit = 20s;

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

/// Also nothing if it is no child of this process.
std::optional<pid_t> living_deputy() {
    const char* named = std::getenv(deputy_variable);
    const pid_t deputy = named != nullptr ? std::stoi(named) : 0;
    return deputy > 0 && !has_ended(deputy) ? std::optional(deputy) : std::nullopt;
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
    if (!loop.run_until([&] { return ended; }, rehearsal_limit)) end_child(child);
    return status == 0;
}

net::Descriptor Succession::begin(net::Loop& loop, const std::function<void()>& last_work) const {
    auto [own_end, deputys_end] = net::socket_pair();
    mask_signals(SIG_BLOCK);
    const pid_t process = getpid();
    const pid_t deputy = loop.fork();
    if (deputy == 0) {
        if (prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || getppid() != process) std::_Exit(1);
        mask_signals(SIG_UNBLOCK);
        return std::move(deputys_end);
    }
    net::require_success(deputy > 0, "fork");
    setenv(deputy_variable, std::to_string(deputy).c_str(), 1);
    setenv(socket_variable, std::to_string(own_end.number()).c_str(), 1);
    last_work();
    close_range(supervisor_descriptor + (std::getenv(supervised_variable) != nullptr ? 1 : 0), ~0U,
                CLOSE_RANGE_CLOEXEC);
    fcntl(own_end.number(), F_SETFD, 0);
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
    if (const std::optional<pid_t> deputy = living_deputy()) Deputy::dismiss(*deputy);
    std::_Exit(0);
}

std::unique_ptr<Deputy> Succession::find_deputy(net::Loop& loop) {
    const char* named = std::getenv(socket_variable);
    if (named == nullptr) return nullptr;
    net::Descriptor socket(std::stoi(named));
    fcntl(socket.number(), F_SETFD, FD_CLOEXEC);
    const std::optional<pid_t> deputy = living_deputy();
    return deputy ? std::make_unique<Deputy>(loop, *deputy, std::move(socket)) : nullptr;
}

void Succession::complete() { mask_signals(SIG_UNBLOCK); }

}  // namespace punctual::live
// NOLINTEND(concurrency-mt-unsafe)
