#include "controller/bench.hpp"

#include <gtest/gtest.h>

#include "punctual/core/term.hpp"
#include "punctual/core/valve_verdict.hpp"
#include "punctual/wire/batch_rows.hpp"

namespace punctual::controller_test {
namespace {

wire::HistoryReply answer(const FakeGateway& gateway, const wire::HistoryRequest& request) {
    wire::HistoryReply reply{.request = request.request, .gap = gateway.gap, .sole_holders = gateway.sole_holders};
    reply.loss = gateway.loss;
    reply.changes = gateway.dropped;
    reply.too_many_changes = gateway.has_too_many_changes && request.with_changes;
    for (const HistoryRow& row : gateway.rows) {
        const bool goes_along = request.with_carried && (row.kind == RowKind::carried || row.kind == RowKind::arrival);
        if (row.flow != request.flow || (row.kind != request.kind && !goes_along) || row.serial < request.from_serial)
            continue;
        reply.more = reply.rows.size() == request.limit;
        if (!reply.more) reply.rows.push_back(row);
    }
    return reply;
}

/// Gives the first batch that the client lacks.
wire::ScanReply answer(const FakeGateway& gateway, const wire::ScanRequest& request, UtcTime date) {
    wire::ScanReply reply{.scan = request.scan, .listed_at = date};
    for (const auto& [number, rows] : gateway.batches) {
        const BatchId id{{}, number};
        const wire::TimeSpan times{rows.front().at, rows.back().at};
        if (request.known.contains(id) || !times.overlaps(request.span)) continue;
        if (times.to < request.again_from && request.known_earlier.contains(id)) continue;
        if (!reply.covered.empty()) {
            reply.reached = times.from;
            break;
        }
        Buffer bytes;
        for (const HistoryRow& row : rows)
            put_row(bytes, {row.flow, row.kind, row.serial, times.to - row.at, row.uncertainty});
        encode(reply.batches, wire::Batch{id, times, bytes});
        reply.covered.add(id);
    }
    return reply;
}

}  // namespace

Directory small_plant() {
    return {.devices = {{"GW-1", Address{0}, Role::gateway},
                        {"GW-2", Address{1}, Role::gateway},
                        {"GW-3", Address{2}, Role::gateway},
                        {"PT-1", pressure_device},
                        {"PV-1", Address{4}, Role::actuator},
                        {"LT-1", level_device}},
            .flows = {{"PT-1.PV", "", {pressure, pressure_device, Direction::up, 1s, 50ms, 120ms, 0.95}},
                      {"PV-1.OUT", "", {valve, Address{4}, Direction::down, 250ms, 100ms, 60ms, 0.99}},
                      {"LT-1.PV", "", {level, level_device, Direction::up, 4s, 4s, 1s, 0.9}}}};
}

Payload payload_of(Serial serial) {
    Payload payload;
    put_uint(payload, serial, 5);
    return payload;
}

Seat::Seat(Bench& bench, const ControllerConfig& config)
    : controller(bench.now, config, bench.directory, *this, *this), bench_(bench) {
    controller.subscribe(*this);
}

void Seat::send(LinkId link, ByteView message) {
    const wire::ToGateway decoded = decode_message<wire::ToGateway>(message).value();
    if (const auto* news = std::get_if<wire::Interests>(&decoded);
        news != nullptr && is_holding(news->interests[0].stance))
        held_term = news->interests[0].term;
    const auto deliver = [this, link, decoded] { bench_.on_message(*this, link, decoded); };
    const Duration lag = bench_.gateways[number(link)].lag_to + own_lag;
    lag > 0us ? bench_.after(lag, deliver) : deliver();
}

std::vector<FlowStatus> Seat::marks(FlowId flow) const {
    std::vector<FlowStatus> found;
    bool admitted = false;
    for (const FlowStatus& status : statuses) {
        if (status.flow != flow) continue;
        if (admitted && status.state == FlowState::degraded) found.push_back(status);
        admitted = status.state == FlowState::admitted;
    }
    return found;
}

std::vector<Serial> Seat::serials() const {
    std::vector<Serial> found;
    found.reserve(readings.size());
    for (const Reading& reading : readings) found.push_back(reading.serial);
    return found;
}

Bench::Bench() {
    gateways[0].route_cost = 10ms;
    gateways[1].route_cost = 20ms;
    for (std::uint16_t i = 0; i < gateway_count; ++i) {
        books_.emplace_back([this, i](LinkId seat, const wire::Owners& news) {
            seats_[number(seat)].untold_[LinkId{i}].push_back(news);
        });
    }
    pulse();
}

Seat& Bench::add(const std::vector<FlowId>& flows, ControllerConfig config) {
    if (config.instance == 0) config.instance = seats_.size() + 1;
    if (!config.clock.read) config.clock = {[this] { return now; }};
    Seat& seat = seats_.emplace_back(*this, config);
    for (std::uint16_t i = 0; i < gateway_count; ++i)
        seat.controller.on_link_up(now, LinkId{i}, {.gateway = Address{i}});
    for (const FlowId flow : flows) seat.controller.open(flow);
    return seat;
}

void Bench::kill(Seat& seat) {
    seat.running = false;
    for (std::uint16_t i = 0; i < gateway_count; ++i) {
        books_[i].on_link_down(link_of(seat));
        count_votes(LinkId{i});
    }
}

LinkId Bench::link_of(const Seat& seat) const {
    const auto found = std::ranges::find_if(seats_, [&](const Seat& each) { return &each == &seat; });
    return static_cast<LinkId>(found - seats_.begin());
}

void Bench::count_votes(LinkId gateway) {
    const FakeGateway& fake = gateways[number(gateway)];
    OwnerBook& book = books_[number(gateway)];
    if (!fake.running) return;
    book.advance(now, fake.custody.whole);
    if (book.next_wakeup() < now + beat_period)
        after(book.next_wakeup() - now,
              [this, gateway] { books_[number(gateway)].next_wakeup() <= now ? count_votes(gateway) : void(); });
    if (book.take_unsaved()) {
        after(fake.sync_time, [this, &book, gateway] {
            book.on_saved();
            count_votes(gateway);
        });
    }
    for (Seat& seat : seats_) {
        if (seat.deaf_to.contains(gateway)) continue;
        for (const wire::Owners& news : std::exchange(seat.untold_[gateway], {})) post(seat, gateway, news);
    }
}

void Bench::run_for(Duration duration) {
    const Instant end = now + duration;
    for (;;) {
        Instant next = agenda_.begin()->first;
        for (const Seat& seat : seats_) {
            if (seat.running) next = std::min(next, seat.inbox_.empty() ? seat.controller.next_wakeup() : now);
        }
        if (next > end) break;
        now = std::max(now, next);
        if (agenda_.begin()->first <= now) agenda_.extract(agenda_.begin()).mapped()();
        step_controllers();
    }
    now = end;
}

void Bench::step_controllers() {
    for (Seat& seat : seats_) {
        if (!seat.running) continue;
        for (; !seat.inbox_.empty(); seat.inbox_.pop_front()) {
            seat.controller.on_link_message(now, seat.inbox_.front().first, view(seat.inbox_.front().second));
        }
        if (seat.controller.next_wakeup() <= now) seat.controller.on_wakeup(now);
    }
}

void Bench::repeat(int count, Duration period, const std::function<void(int)>& action) {
    for (int i = 0; i < count; ++i) {
        action(i);
        run_for(period);
    }
}

void Bench::tell(const wire::ToController& message) {
    for (Seat& seat : seats_) {
        std::uint16_t first = 0;
        while (first < gateway_count && (!gateways[first].running || seat.deaf_to.contains(LinkId{first}))) ++first;
        if (first < gateway_count) post(seat, heard_only_by.value_or(LinkId{first}), message);
    }
}

void Bench::post(Seat& to, LinkId link, const wire::ToController& message) {
    if (to.deaf_to.contains(link)) return;
    const auto put = [&to, link](const wire::ToController& due) {
        encode_message<wire::ToController>(to.inbox_.emplace_back(link, Buffer{}).second, due);
    };
    wire_lag > 0us ? after(wire_lag, [put, message] { put(message); }) : put(message);
}

void Bench::sample(FlowId flow, std::optional<Duration> delay) {
    const Serial serial = next_serial[flow]++;
    const Duration gap = now - std::exchange(sampled_[flow], now);
    if (!delay) return;
    after(*delay, [=, this, sent = now] {
        const FlowSpec& spec = directory.flows[number(flow)].spec;
        if (gap < scaled(spec.min_period, untold_gap))
            tell(wire::Evidence{.proofs = {{flow, serial, sent, std::nullopt, gap}}});
        if (*delay < spec.deadline) {
            arrive(flow, serial, sent);
        } else {
            tell(wire::Evidence{.proofs = {{flow, serial, sent}, {flow, serial + 1, sent}}});
        }
    });
}

void Bench::arrive(FlowId flow, Serial serial, Instant sent) {
    tell(wire::Evidence{.arrivals = {{flow, serial, payload_of(serial), sent}}});
}

void Bench::prove(FlowId flow, std::optional<PathReport> path) {
    tell(wire::Evidence{.proofs = {{flow, next_serial[flow], now, path}}});
}

void Bench::command(Seat& seat) {
    seat.controller.on_wakeup(now);
    seat.controller.send(valve, payload_of(++commands_), now);
}

void Bench::admit(Seat& seat, FlowId flow) {
    for (int i = 0; i < 400 && seat.state(flow) != FlowState::admitted; ++i) {
        if (flow == valve) {
            command(seat);
        } else if (flow == pressure || i % 4 == 0) {
            sample(flow);
        } else {
            prove(flow);
        }
        run_for(flow == valve ? 250ms : 1s);
    }
    ASSERT_EQ(seat.state(flow), FlowState::admitted) << seat.controller.status(flow).reason;
}

void Bench::on_message(Seat& from, LinkId link, const wire::ToGateway& message) {
    FakeGateway& gateway = gateways[number(link)];
    if (std::holds_alternative<wire::Hello>(message) || std::holds_alternative<wire::Interests>(message))
        from.unheard_[link].push_back(message);
    if (!gateway.running || from.unheard_by.contains(link)) return;
    OwnerBook& book = books_[number(link)];
    for (const wire::ToGateway& held : std::exchange(from.unheard_[link], {})) {
        if (const auto* news = std::get_if<wire::Interests>(&held)) {
            book.on_interests(link_of(from), *news);
        } else if (const auto& hello = std::get<wire::Hello>(held); !hello.observer) {
            book.on_hello(now, link_of(from), hello.controller);
        }
    }
    const auto pass_on = [&](const wire::ToController& relayed) {
        for (Seat& seat : seats_) {
            if (&seat != &from && passes_claims) post(seat, link, relayed);
        }
    };
    if (const auto* hello = std::get_if<wire::Hello>(&message)) {
        gateway.marks = hello->marks;
        if (heard_only_by.value_or(link) == link) post(from, link, wire::Fences{{{valve, next_serial[valve]}}});
        wire::Checkpoints kept;
        for (const auto& entry : checkpoints) kept.checkpoints.push_back(entry.second);
        post(from, link, kept);
        post(from, link, gateway.custody);
    } else if (const auto* asked = std::get_if<wire::CheckpointsKept>(&message)) {
        gateway.told_withheld = false;
        post(from, link, *asked);
    } else if (std::holds_alternative<wire::CheckpointsWithheld>(message)) {
        gateway.told_withheld = true;
    } else if (const auto* beat = std::get_if<ClockBeat>(&message)) {
        from.echoes_[link] = {beat->sent_at, now};
        if (beat->echo && beat->echo->sent_at > now - 1s) book.on_heard(now, link_of(from));
    } else if (const auto* sent = std::get_if<wire::Command>(&message)) {
        sent->payload.size() == opening_bytes ? on_opening(gateway, *sent) : on_command(gateway, *sent);
    } else if (const auto* claims = std::get_if<wire::Claims>(&message)) {
        pass_on(*claims);
    } else if (const auto* saved = std::get_if<wire::Checkpoints>(&message)) {
        for (const wire::Checkpoint& checkpoint : saved->checkpoints) {
            if (checkpoint.next_serial >= checkpoints[checkpoint.flow].next_serial)
                checkpoints[checkpoint.flow] = checkpoint;
        }
        pass_on(*saved);
    } else if (const auto* notes = std::get_if<wire::Notes>(&message)) {
        gateway.rows.insert(gateway.rows.end(), notes->rows.begin(), notes->rows.end());
        post(from, link, wire::NotesKept{notes->batch});
    } else if (const auto* request = std::get_if<wire::HistoryRequest>(&message)) {
        if (gateway.search_time == 0s) return post(from, link, answer(gateway, *request));
        after(gateway.search_time, [this, &from, link, reply = answer(gateway, *request)] { post(from, link, reply); });
    } else if (const auto* scan = std::get_if<wire::ScanRequest>(&message)) {
        const wire::ScanReply reply = answer(gateway, *scan, UtcTime{now.time_since_epoch()});
        after(gateway.search_time + 1ms, [this, &from, link, reply] { post(from, link, reply); });
    } else if (const auto* update = std::get_if<wire::DirectoryUpdate>(&message)) {
        directory = update->directory;
        tell(*update);
    }
    count_votes(link);
}

void Bench::on_command(FakeGateway& gateway, const wire::Command& command) {
    gateway.commands.push_back(command);
    const std::optional<Duration> delay = receipt_delay();
    if (!valve_alive || gateway.loses_commands || !delay || command.serial < next_serial[valve]) return;
    next_serial[valve] = command.serial + 1;
    after(*delay, [this, receipt = Arrival{valve, command.serial, command.payload, now + command_delay,
                                           receipt_uncertainty}] { tell(wire::Evidence{.arrivals = {receipt}}); });
}

void Bench::on_opening(FakeGateway& gateway, const wire::Command& opening) {
    gateway.openings.push_back(opening);
    if (!valve_alive || gateway.loses_commands) return;
    Serial& next = next_serial[valve];
    next = std::max(next, opening.serial + 1);
    if (term_of(next) != term_of(opening.serial)) return;
    after(30ms,
          [this, answer = Proof{.flow = valve, .next_serial = next, .sent_after = now, .verdict = opening_answered}] {
              tell(wire::Evidence{.proofs = {answer}});
          });
}

void Bench::pulse() {
    const bool whole_second = pulses_++ % 10 == 1;
    for (std::uint16_t i = 0; i < gateway_count; ++i) {
        const FakeGateway& gateway = gateways[i];
        count_votes(LinkId{i});
        for (Seat& seat : seats_) {
            const auto echo = seat.echoes_.find(LinkId{i});
            if (!gateway.running || echo == seat.echoes_.end()) continue;
            wire::Pulse word{{now, echo->second}, gateway.ready, gateway.ready ? "" : "no peer"};
            word.disk = gateway.disk;
            word.stopped = gateway.saw_stop;
            word.mark = gateway.mark;
            word.peers_marks = gateway.peers_marks;
            if (gateway.gives_date) word.date = UtcTime{now.time_since_epoch()} + (date_step ? date_step->by : 0us);
            if (date_step) word.date_steps = {*date_step};
            for (const HistoryRow& row : gateway.rows) {
                if (row.kind == RowKind::status || row.kind == RowKind::gateway)
                    word.last_change = std::max(word.last_change, row.serial);
            }
            post(seat, LinkId{i}, word);
            if (!whole_second || !gateway.route_cost) continue;
            post(seat, LinkId{i},
                 wire::Evidence{
                     .routes = {{valve, PathReport{.bound = gateway.route_bound, .hops = 1, .via = Address{4}},
                                 *gateway.route_cost}}});
        }
    }
    if (whole_second && valve_alive) prove(valve);
    after(beat_period, [this] { pulse(); });
}

}  // namespace punctual::controller_test
