#include "punctual/live/gateway/restart.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <thread>

#include "punctual/host/setup_file.hpp"
#include "punctual/live/gateway/succession.hpp"

namespace punctual::live {
namespace {

namespace fs = std::filesystem;

/// Its lock is of the kind that names a process, and that a deputy does not inherit.
constexpr std::string_view claim_file = "process.lock";
constexpr std::string_view outcome_file = "restart.outcome";
constexpr std::string_view obstacle_file = "restart.obstacle";
constexpr std::size_t outcome_bytes = 1024;
constexpr Duration outcome_patience = 30s;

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

/// A gateway has no claim while its new program loads. Whoever restarts it holds this other kind of lock meanwhile.
std::optional<net::Descriptor> take_turn(const Path& folder) {
    if (!fs::exists(folder / claim_file)) return net::Descriptor();
    net::Descriptor file = net::open_file(folder / claim_file, O_RDONLY);
    if (!within(2 * outcome_patience, [&] { return net::try_lock(file); })) return std::nullopt;
    return file;
}

void write_if_possible(const Path& file, std::string_view text) {
    try {
        net::ReservedFile(file).write(text);
    } catch (const std::system_error&) {
        return;  // A gateway whose disk has failed serves on.
    }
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
    write_if_possible(folder / outcome_file, host::setup_text(outcome));
}

// If it fails, `restart_gateway` has the turn.
void announce_succession(const net::Descriptor& claim) { net::try_lock(claim); }

bool is_rehearsal(const Path& folder) { return process_of(folder) == getppid() && getppid() > 0; }

void report_obstacle(const Path& folder, const std::string& text) { write_if_possible(folder / obstacle_file, text); }

bool gateway_runs(const Path& folder) {
    const auto turn = take_turn(folder);
    return !turn || process_of(folder) > 0;
}

RestartOutcome restart_gateway(const Path& folder) {
    const auto turn = take_turn(folder);
    if (!turn) return {.text = "an earlier restart has not ended after 60 s: see its log"};
    const pid_t process = process_of(folder);
    if (process <= 0) return {.text = "it is not running on this machine"};
    net::ReservedFile(folder / obstacle_file).clear();
    net::ReservedFile(folder / outcome_file).clear();
    net::require_success(kill(process, restart_signal) == 0, "signalling the gateway");
    if (!within(outcome_patience, [&] { return fs::exists(folder / outcome_file); })) {
        return {.text = "it is not at work again after 30 s: see its log"};
    }
    auto outcome = host::read_setup<RestartOutcome>(folder / outcome_file);
    if (fs::exists(folder / obstacle_file)) outcome.text += ": " + net::read_file(folder / obstacle_file);
    return outcome;
}

}  // namespace punctual::live
