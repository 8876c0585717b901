#include <fmt/format.h>
#include <unistd.h>

#include <fstream>

#include "punctual/live/gateway/gateway_node.hpp"
#include "punctual/net/local_socket.hpp"
#include "punctual/wire/tagged.hpp"

// How one start of a gateway makes way for the next. In a restart the two overlap: all that is slow, or grows with the
// plant, is done while the deputy serves (journal/restarts-that-overlap.md).
namespace punctual::live {
namespace {

namespace fs = std::filesystem;
using Step = DeputyRequest::Step;

constexpr std::string_view place_file = "place";
/// More than the place of a gateway with thousands of devices takes.
constexpr std::size_t place_bytes = 1 << 20;
/// The longest that it waits for its commands to go, and then for its readings to reach two disks.
constexpr Duration parting_time = 20ms;
/// For the links that are made ahead. Whoever has none by then dials when the deputy has gone.
constexpr Duration linking_patience = 1s;
/// A peer or controller that has not come back by then has stopped.
constexpr Duration recovery_patience = 5s;
/// The peers that did not dial it in its last run, a name a line. A hint: without it, it waits a second for their call.
constexpr std::string_view dialled_file = "dialled";

void keep_dialled(const fs::path& file, const std::vector<std::string>& names) {
    if (names.empty()) return;
    try {
        net::write_private_file(file, fmt::format("{}\n", fmt::join(names, "\n")), net::Sync::no);
    } catch (const std::system_error&) {
        return;
    }
}

std::set<std::string> take_dialled(const fs::path& file) {
    std::set<std::string> names;
    std::ifstream lines(file);
    for (std::string name; std::getline(lines, name);) names.insert(name);
    std::error_code ignored;
    fs::remove(file, ignored);
    return names;
}

/// A restart goes on without one that it can't read. Any other start can be tried again.
std::optional<Buffer> take_place(const fs::path& file, bool takes_over) {
    std::optional<Buffer> place;
    try {
        if (exists(file)) {
            const std::string text = net::read_file(file);
            place.emplace(text.begin(), text.end());
        }
    } catch (const std::system_error&) {
        if (!takes_over) throw;
    }
    const net::ReservedFile room(file);
    room.clear();
    room.reserve(place_bytes);
    return place;
}

/// It is of no use after a power cut, so it needs no sync.
void keep_place(const fs::path& file, const Buffer& place) {
    try {
        net::ReservedFile(file).write(std::string(place.begin(), place.end()));
    } catch (const std::system_error&) {
        return;  // The next start joins afresh.
    }
}

}  // namespace

std::string GatewayNode::begin(bool takes_over, Deputy* deputy) {
    std::optional<Buffer> place = take_place(folder_ / place_file, takes_over);
    Buffer earlier_place;
    if (deputy != nullptr) {
        earlier_place = place.value_or(Buffer());
        place = overlap(*deputy, place.has_value());
    }
    if (deputy != nullptr && !place) {
        std::exchange(deputy, nullptr)->dismiss();
        earlier_place.clear();
        place = take_place(folder_ / place_file, takes_over);
    }
    Gateway::Resumption resumption{.obstacle = "it had not stopped in good order"};
    if (place) resumption = gateway_.resume(waker_.clock().now(), *place, takes_over, earlier_place);
    if (deputy == nullptr) open_doors(take_dialled(folder_ / dialled_file));
    read_revocations();
    record_unseen_backups();

    away_from_ = deputy != nullptr ? waker_.clock().now() : resumption.left_at;
    radios_.take();
    let_events_in();
    if (deputy != nullptr) deputy->relieve();
    suffer(faults_);
    return resumption.obstacle;
}

std::optional<Buffer> GatewayNode::overlap(Deputy& deputy, bool has_earlier_place) {
    radios_.wait_in_line();
    wire_.hold([](const Peer& /*peer*/) { return true; });
    const std::optional<DeputyAnswer> freed = deputy.ask({Step::free_ports});
    if (!freed) return std::nullopt;
    open_doors({freed->dialled.begin(), freed->dialled.end()});
    const std::optional<DeputyAnswer> asked = deputy.ask({Step::invite});
    if (!asked) return std::nullopt;
    const auto is_linked = [&] { return radios_.can_take() && !wire_.dialling() && wire_.callers() >= asked->invited; };
    if (!deputy.serve_until(is_linked, linking_patience)) return std::nullopt;
    std::optional<DeputyAnswer> given = deputy.ask({Step::give_place, has_earlier_place});
    if (!given) return std::nullopt;
    deputy_stranded_at_ = given->stranded_at;
    return std::move(given->place);
}

bool GatewayNode::has_recovered() const {
    const Instant now = waker_.clock().now();
    const bool at_work = figures_.has_radios && figures_.counters.serving && figures_.counters.working_peers > 0;
    return at_work && (gateway_.has_recovered(now) || now >= away_from_ + recovery_patience);
}

std::optional<Duration> GatewayNode::time_away() const {
    const std::optional<Instant> back_at = gateway_.back_at();
    return back_at ? std::optional(*back_at - deputy_stranded_at_.value_or(away_from_)) : std::nullopt;
}

void GatewayNode::leave_earlier_place(Instant now) const { keep_place(folder_ / place_file, gateway_.leave(now)); }

void GatewayNode::serve_as_deputy(net::Descriptor socket, Instant forked_at) {
    net::Loop& loop = waker_.loop();
    const net::Ticker watch(loop, 1s, [this] {
        follow_folder();
        try {
            open_metrics();
        } catch (const std::runtime_error&) {
            return;  // Another program has taken the port. The loops matter more.
        }
    });
    const auto has_two_disks = [this] { return gateway_.counters().working_peers >= 2; };
    Instant had_two_disks_at = forked_at;
    const net::Ticker disks_watch(loop, beat_period, [&] {
        if (has_two_disks()) had_two_disks_at = now();
    });
    const int socket_number = socket.number();
    const std::unique_ptr<net::Link> successor = net::local_link(loop, std::move(socket));
    bool is_relieved = false;
    successor->start({[&](ByteView bytes) {
        const std::optional<DeputyRequest> request = tagged::decode<DeputyRequest>(bytes);
        is_relieved = request && request->step == Step::leave;
        if (is_relieved) return loop.stop();
        if (!request) return;
        DeputyAnswer reply = answer(*request, forked_at);
        if (!has_two_disks()) reply.stranded_at = had_two_disks_at;
        successor->send(tagged::encoded(reply));
    }});
    loop.run();
    if (!is_relieved) return leave();
    // The radios' last frames come before the news that they have been taken.
    loop.run_until([this] { return !radios_.trouble().empty(); }, parting_time);
    radios_.let_go();
    drain();
    // An exit would free its memory first, and its links only then.
    close_range(STDERR_FILENO + 1, socket_number - 1, 0);
    close_range(socket_number + 1, ~0U, 0);
    close(socket_number);
    std::_Exit(0);
}

DeputyAnswer GatewayNode::answer(const DeputyRequest& request, Instant forked_at) {
    if (request.step == Step::free_ports) {
        listener_.reset();
        metrics_endpoint_.reset();
        metrics_.reset();
        return {.dialled = wire_.dialled_out_of_turn()};
    }
    if (request.step == Step::invite) return {.invited = wire_.invite()};
    if (request.step == Step::report) return {};
    // It must not dial again, and take them back.
    radios_.watch_link([this](bool /*up*/) { radios_.let_go(); });
    if (!radios_.trouble().empty()) radios_.let_go();
    return {.place = gateway_.leave(waker_.clock().now(), request.has_earlier_place ? forked_at : Instant::min())};
}

void GatewayNode::leave() {
    waker_.loop().run_until([this] { return gateway_.radios_idle(); }, parting_time);
    radios_.let_go();
    const Buffer place = gateway_.leave(waker_.clock().now());
    drain();
    keep_dialled(folder_ / dialled_file, wire_.dialled_out_of_turn());
    keep_place(folder_ / place_file, place);
}

void GatewayNode::drain() {
    net::Loop& loop = waker_.loop();
    loop.run_until([this] { return gateway_.drained(); }, parting_time);
    // Only the peers can keep the next start from counts that are on no disk, and they are told at a beat.
    if (boot_counter_.is_unstored()) loop.run_until([] { return false; }, 2 * beat_period);
    loop.poll();
}

}  // namespace punctual::live
