#include "punctual/gateway/clients.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "punctual/core/status_timing.hpp"

namespace punctual {
namespace {

constexpr Duration longest_hold = 5ms;
constexpr std::size_t most_held = 1024;
constexpr Duration redial_time = 500ms;
// A controller beats ten times a second. After a longer silence, it may have been cut off before it stopped.
constexpr Duration still_talking = 250ms;
constexpr std::size_t most_stopped = 8;
constexpr std::size_t most_missed = 1024;
constexpr Duration hello_time = 5s;
// Long enough for a pulse to tell it why.
constexpr Duration parting_time = 2 * beat_period;
constexpr Duration stopped_after = 2s;
constexpr Duration controller_silence = 350ms;
// Claims go to a majority of the gateways, in turn.
constexpr Duration claim_memory = 2s;
// A valve reports once a minute. After this it is off, or reports to another gateway, and may have another file.
constexpr Duration watchdog_memory = 130s;

/// A few clients get each batch at once. Each further one adds a step to the time between writes.
constexpr std::ptrdiff_t unspaced_clients = 3;
constexpr Duration spacing_step = 1ms;
constexpr Duration most_spacing = 20ms;
/// Held evidence leaves for so many clients in one turn, and the turns are this far apart. So the radios never wait
/// behind many writes, and the writes take a bounded part of the loop, however many clients there are.
constexpr int releases_in_a_turn = 4;
constexpr Duration release_gap = 800us;
/// For the wire, the doubt between the clocks, and a client that is busy.
constexpr Duration time_to_hand_over = 10ms;

Duration spacing_among(std::ptrdiff_t clients) {
    return std::clamp((clients - unspaced_clients) * spacing_step, 0us, most_spacing);
}

bool commands(const Clients::Client& client) { return client.hello && !client.hello->observer; }

}  // namespace

Clients::Client& Clients::add(Instant now, LinkId link, const Peer& peer, double clock_ppm) {
    return clients_.emplace_back(Client{.link = link,
                                        .peer = peer,
                                        .clock = PeerClock(clock_ppm),
                                        .heard_at = now,
                                        .close_at = now + hello_time,
                                        .behind = now < expected_until_});
}

bool Clients::place(Instant now, Client& client, const wire::Hello& hello) {
    std::size_t taken = 0;
    Client* quietest = nullptr;
    for (Client& other : clients_) {
        if (&other == &client || !other.hello || other.hello->observer != hello.observer) continue;
        ++taken;
        if (quietest == nullptr || other.heard_at < quietest->heard_at) quietest = &other;
    }
    if (taken >= places) {
        Client& loser = now - quietest->heard_at > stopped_after ? *quietest : client;
        turn_away(now, loser,
                  fmt::format("it has {} clients that {} already", places, hello.observer ? "only read" : "command"));
        if (&loser == &client) return false;
    }
    client.hello = hello;
    client.close_at = never;
    return true;
}

void Clients::turn_away(Instant now, Client& client, std::string why) {
    if (client.refusal != why) on_refusal_(now, client.peer, why);
    client.refusal = std::move(why);
    client.hello.reset();
    client.history.reset();
    client.close_at = std::min(client.close_at, now + parting_time);
}

void Clients::turn_away_if(Instant now, const std::function<bool(const Peer&)>& unwanted, const std::string& why) {
    for (Client& client : clients_) {
        if (unwanted(client.peer)) turn_away(now, client, why);
    }
}

std::vector<LinkId> Clients::take_expired(Instant now) {
    std::vector<LinkId> links;
    for (const Client& client : clients_) {
        if (now >= client.close_at) links.push_back(client.link);
    }
    for (const LinkId link : links) remove(now, link);
    return links;
}

void Clients::remove(Instant now, LinkId link) {
    if (const Client* gone = find(link); gone != nullptr && gone->hello && !gone->hello->observer) {
        std::erase(stopped_, gone->hello->controller);
        if (gone->saving && !is_parting_ && now - gone->heard_at <= still_talking)
            stopped_.push_back(gone->hello->controller);
        if (stopped_.size() > most_stopped) stopped_.erase(stopped_.begin());
    }
    outlet_.release(link);
    std::erase_if(clients_, [&](const Client& client) { return client.link == link; });
}

std::vector<std::uint64_t> Clients::stopped() const {
    std::vector<std::uint64_t> stopped = stopped_;
    for (const Client& client : clients_) {
        if (client.hello) std::erase(stopped, client.hello->controller);
    }
    return stopped;
}

Clients::Client* Clients::find(LinkId link) {
    const auto found =
        std::find_if(clients_.begin(), clients_.end(), [&](const Client& client) { return client.link == link; });
    return found != clients_.end() ? &*found : nullptr;
}

std::vector<wire::HeardController> Clients::controllers(Instant now) const {
    std::vector<wire::HeardController> heard;
    for (const Client& client : clients_) {
        if (client.hello && !client.hello->observer && client.heard_at >= now - controller_silence)
            heard.push_back({client.hello->controller, client.claimed_at >= now - claim_memory});
    }
    return heard;
}

void Clients::add(Instant now, const Proof& proof) {
    if (proof.watchdog && proof.sent_after >= watchdogs_[proof.flow].at)
        watchdogs_[proof.flow] = {proof.sent_after, *proof.watchdog};
    held_.proofs.push_back(proof);
    hold(now);
}

void Clients::add(Instant now, const wire::RouteDown& route) {
    last_routes_[route.flow] = {now, route};
    held_.routes.push_back(route);
    hold(now);
}

void Clients::hold(Instant now) {
    deliver_at_ = std::min(deliver_at_, now + longest_hold);
    if (held_.proofs.size() + held_.routes.size() >= most_held) deliver(now, {});
}

void Clients::tell(Client& client, const wire::DirectoryUpdate& lists) {
    Buffer whole;
    tell(client, lists, whole);
}

void Clients::tell_all(const wire::DirectoryUpdate& lists) {
    Buffer whole;
    for (Client& client : clients_) tell(client, lists, whole);
}

void Clients::tell(Client& client, const wire::DirectoryUpdate& lists, Buffer& whole) {
    client.scope.change_to(Scope(client.peer.permit, lists.directory));
    client.lacks_valves = true;
    if (!client.hello) return;
    if (client.scope.is_limited())
        return outlet_.send(client.link, wire::DirectoryUpdate{client.scope.part_of(lists.directory)});
    if (whole.empty()) encode_message<wire::ToController>(whole, lists);
    outlet_.send_encoded(client.link, whole);
}

void Clients::tell_all(const wire::GatewayStates& states) {
    if (Buffer bytes = encoded(states); std::exchange(told_states_, bytes) == bytes) return;
    for (const Client& client : clients_) {
        if (client.hello && !client.hello->observer) outlet_.send(client.link, states);
    }
}

void Clients::tell(const Client& client, const wire::FailSafes& known) const {
    wire::FailSafes part{.recalled = known.recalled};
    for (std::size_t i = 0; i < known.rows.size(); ++i) {
        if (!client.scope.has(known.rows[i].flow)) continue;
        part.rows.push_back(known.rows[i]);
        if (known.recalled) part.ages.push_back(known.ages.at(i));
    }
    if (!part.rows.empty()) outlet_.send(client.link, part);
}

void Clients::pass_on(Instant now, const wire::FailSafes& known) {
    for (Client& client : clients_) {
        if (client.takes_evidence(now)) tell(client, known);
        client.lacks_valves |= !client.takes_evidence(now);
    }
}

void Clients::expect_back(Instant now) { expected_until_ = now + redial_time; }

void Clients::catch_up(Instant now, Client& client) {
    if (!client.takes_evidence(now)) return;
    if (std::exchange(client.behind, false)) {
        for (const wire::Evidence& evidence : missed_) outlet_.send(client.link, convert(client, evidence));
    }
    if (!std::exchange(client.has_routes, true)) tell_routes(now, client);
}

void Clients::tell_routes(Instant now, const Client& client) {
    std::erase_if(last_routes_, [&](const auto& each) { return each.second.first + timing::way_down_gap < now; });
    wire::Evidence evidence;
    for (const auto& [flow, last] : last_routes_) evidence.routes.push_back(last.second);
    if (!evidence.routes.empty()) outlet_.send(client.link, convert(client, evidence));
}

const wire::Evidence& Clients::convert(const Client& client, const wire::Evidence& evidence) {
    converted_ = evidence;
    client.scope.keep(converted_.arrivals);
    client.scope.keep(converted_.proofs);
    client.scope.keep(converted_.routes);
    for (Arrival& arrival : converted_.arrivals) {
        const Instant latest = client.clock.latest_there(arrival.sent_after + arrival.uncertainty).value();
        arrival.sent_after = client.clock.earliest_there(arrival.sent_after);
        arrival.uncertainty = std::max(latest - arrival.sent_after, arrival.uncertainty);
    }
    for (Proof& proof : converted_.proofs) proof.sent_after = client.clock.earliest_there(proof.sent_after);
    return converted_;
}

void Clients::note_serial(FlowId flow, Serial next_serial) {
    if (number(flow) >= next_serials_.size()) next_serials_.resize(number(flow) + std::size_t{1});
    next_serials_[number(flow)] = std::max(next_serials_[number(flow)], next_serial);
}

wire::Fences Clients::fences(Instant now, const Directory& lists, bool for_observer) const {
    wire::Fences heard;
    for (const FlowEntry& entry : lists.flows) {
        if (entry.spec.direction != Direction::down) continue;
        const std::size_t flow = number(entry.spec.id);
        if (!for_observer && flow < next_serials_.size() && next_serials_[flow] > 0)
            heard.fences.push_back({entry.spec.id, next_serials_[flow]});
        const auto reported = watchdogs_.find(entry.spec.id);
        if (reported != watchdogs_.end() && reported->second.at > now - watchdog_memory)
            heard.watchdogs.push_back({entry.spec.id, reported->second.time, now - reported->second.at});
    }
    return heard;
}

void Clients::deliver(Instant now, const std::vector<Arrival>& arrivals, Instant first_expiry) {
    for (const Arrival& arrival : arrivals) note_serial(arrival.flow, arrival.serial + 1);
    for (const Proof& proof : held_.proofs) note_serial(proof.flow, proof.next_serial);
    held_.arrivals = arrivals;
    if (now >= expected_until_) {
        missed_.clear();
    } else if (missed_.size() < most_missed) {
        missed_.push_back(held_);
    }
    // Observers never delay a controller, and nothing delays one that has a valve.
    const Duration observers_spacing = spacing_among(std::ssize(clients_));
    const Duration controllers_spacing = spacing_among(std::ranges::count_if(clients_, commands));
    for (Client& client : clients_) {
        client.lacks_valves |= !client.takes_evidence(now);
        if (!client.takes_evidence(now)) continue;
        const bool has_a_valve = client.claimed_at >= now - claim_memory;
        const Duration spacing = !commands(client) ? observers_spacing : has_a_valve ? 0us : controllers_spacing;
        if (spacing == 0us) {
            outlet_.send(client.link, convert(client, held_));
            continue;
        }
        outlet_.hold(client.link, convert(client, held_));
        const Instant wanted = std::min(client.released_at + spacing, first_expiry - time_to_hand_over);
        client.release_at = std::min(client.release_at, std::max(wanted, now));
    }
    held_.proofs.clear();
    held_.routes.clear();
    deliver_at_ = never;
    release_due(now);
}

void Clients::on_wakeup(Instant now) { now >= deliver_at_ ? deliver(now, {}) : release_due(now); }

void Clients::release_due(Instant now) {
    const auto first = [this] { return std::ranges::min_element(clients_, {}, &Client::release_at); };
    const bool may_release = !clients_.empty() && now >= rests_until_;
    for (int released = 0; may_release && released < releases_in_a_turn && now >= first()->release_at; ++released) {
        Client& client = *first();
        outlet_.release(client.link);
        client.released_at = now;
        client.release_at = never;
        rests_until_ = now + release_gap;
    }
    release_at_ = clients_.empty() ? never : std::max(first()->release_at, rests_until_);
}

}  // namespace punctual
