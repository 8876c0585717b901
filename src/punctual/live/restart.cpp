#include "punctual/live/restart.hpp"

#include <fcntl.h>
#include <fmt/core.h>

#include <thread>

#include "punctual/host/setup_file.hpp"
#include "punctual/live/succession.hpp"

namespace punctual::live {
namespace {

namespace fs = std::filesystem;

/// Its lock is of the kind that names a process, and that a deputy does not inherit.
constexpr std::string_view claim_file = "process.lock";
constexpr std::string_view outcome_file = "restart.outcome";
constexpr std::size_t outcome_bytes = 1024;

bool within(Duration patience, const std::function<bool()>& done) {
    for (const net::MachineTime limit = net::machine_now() + patience; !done(); std::this_thread::sleep_for(1ms)) {
        if (net::machine_now() > limit) return false;
    }
    return true;
}

/// Not above 0 if there is none that this process could signal.
pid_t process_of(const Path& folder) {
    if (!fs::exists(folder / claim_file)) return 0;
    struct flock lock = net::whole_file();
    net::require_success(fcntl(net::open_file(folder / claim_file, O_RDONLY).number(), F_GETLK, &lock) == 0, "fcntl");
    return lock.l_type == F_UNLCK ? 0 : lock.l_pid;
}

}  // namespace

net::Descriptor claim_gateway(const Path& folder) {
    net::Descriptor file = net::open_file(folder / claim_file, O_RDWR | O_CREAT);
    struct flock lock = net::whole_file();
    if (!within(3s, [&] { return fcntl(file.number(), F_SETLK, &lock) == 0; })) {
        throw std::runtime_error(fmt::format("{} is in use: that gateway is running already", folder.string()));
    }
    const net::ReservedFile outcome(folder / outcome_file);
    outcome.clear();
    outcome.reserve(outcome_bytes);
    return file;
}

void report_restart(const Path& folder, const RestartOutcome& outcome) {
    try {
        net::ReservedFile(folder / outcome_file).write(host::setup_text(outcome));
    } catch (const std::system_error&) {
        return;  // A gateway whose disk has failed serves on.
    }
}

bool gateway_runs(const Path& folder) { return process_of(folder) > 0; }

RestartOutcome restart_gateway(const Path& folder) {
    const pid_t process = process_of(folder);
    if (process <= 0) return {.text = "it is not running on this machine"};
    net::ReservedFile(folder / outcome_file).clear();
    net::require_success(kill(process, restart_signal) == 0, "signalling the gateway");
    if (within(30s, [&] { return fs::exists(folder / outcome_file); })) {
        return host::read_setup<RestartOutcome>(folder / outcome_file);
    }
    return {.text = "it is not at work again after 30 s: see its log"};
}

}  // namespace punctual::live
