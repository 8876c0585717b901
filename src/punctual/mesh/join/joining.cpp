#include "punctual/mesh/join/joining.hpp"

#include "punctual/core/overloaded.hpp"
#include "punctual/mesh/join/beacon_watch.hpp"
#include "punctual/mesh/join/cell_watch.hpp"
#include "punctual/mesh/join/clock_calls.hpp"
#include "punctual/mesh/join/crowd_count.hpp"
#include "punctual/mesh/join/epoch_search.hpp"
#include "punctual/mesh/join/hearing_check.hpp"
#include "punctual/mesh/join/link_prober.hpp"
#include "punctual/mesh/join/noise_meter.hpp"
#include "punctual/mesh/join/notice_repeater.hpp"
#include "punctual/mesh/join/parcel_relay.hpp"
#include "punctual/mesh/join/way_news.hpp"
#include "punctual/mesh/join/wire_time.hpp"

namespace punctual::mesh {
namespace {

/// Over the sensitivity. A weaker sender seldom spoils a planned link's frame.
constexpr double loud_db = 6;
/// A gateway has more neighbours than a device, so more of their answers collide.
constexpr int late_gateway_sweeps = 2;
/// News of a way up counts as a hop longer for each 2 s of its age.
constexpr int stamps_for_a_hop = 4;
/// A relay misses about every other call.
constexpr int fresh_sweeps = 4;
/// In cycles: a gateway that restarts has its plan from its peers by then, and needs no survey.
constexpr int late_gateway_wait = 8;

/// A node that came late hears a weak neighbour only in its good moments, and can't count the others.
void allow_for_luck(HeardLink& link, const Hardware& hardware) {
    constexpr double weak_margin_db = 5;
    constexpr float luck_db = 3;
    double sum_dbm = 0;
    for (const Channel channel : hardware.channels) sum_dbm += link.signal_dbm[channel];
    if (sum_dbm / static_cast<double>(hardware.channels.size()) >= hardware.sensitivity_dbm + weak_margin_db) return;
    for (float& dbm : link.signal_dbm.values) dbm -= luck_db;
}

}  // namespace

class Joining::Logic {
public:
    Logic(Instant now, const StationConfig& config, bool is_gateway, const Key& join_key, SharedRadios& radios,
          PlanRunner& runner, JoiningListener& listener)
        : state(config, is_gateway, join_key, radios, runner),
          noise(state),
          cell(state),
          parcels(state, listener),
          caller(state),
          wire_time(state, caller, listener),
          beacons(state),
          notices(state, parcels, beacons),
          way_news(state, beacons, parcels),
          listener_(listener),
          watch_(state),
          prober_(state, caller),
          clock_calls_(state, caller, beacons),
          keeper_(state, caller, beacons),
          search_(now, state, caller, beacons, keeper_),
          tuned_(radios.count()) {
        if (!is_gateway) state.wakeup = now;
    }

    [[nodiscard]] bool is_on_air() const { return !state.is_gateway || state.gateway; }

    void on_frame(Instant now, std::size_t radio, const Reception& reception) {
        const Frame& frame = reception.frame;
        const std::optional<JoinFrame> contents =
            is_on_air() && frame.source != state.self ? state.codec.open(frame) : std::nullopt;
        if (!contents && state.synced && state.is_surveying(now)) hearing.on_damaged_frame();
        if (!contents) return;
        std::visit(Overloaded{[&](const Beacon& beacon) { on_beacon(now, radio, reception, beacon); },
                              [&](const Call& call) {
                                  if (state.synced) beacons.on_call(now, radio, reception, call);
                                  noise.on_call(now);
                                  // A parent calls all when it has lost its own way.
                                  if (frame.destination == broadcast && frame.source == state.parent())
                                      state.runner.doubt_parent(now);
                                  if (call.answer_on && may_probe_unasked(now)) listener_.on_probed(now);
                                  if (frame.destination == state.self && !call.answer_on)
                                      notices.on_call(now, frame.source);
                                  state.wakeup = now;
                              },
                              [&](const Knock& /*knock*/) { parcels.on_knock(now, radio, reception); },
                              [&](const ParcelFrame& carried) { parcels.on_frame(now, frame.source, carried); }},
                   *contents);
    }

    void run(Instant now) {
        if (!is_on_air()) return;
        notices.run(now);
        way_news.run(now);
        if (now >= state.wakeup) run_timed_parts(now);
        watch_at_ = std::min(state.lost.run(now, state.runner, state.tables.front(), state.caution()), noise.run(now));
    }
    [[nodiscard]] Instant next_wakeup() const { return is_on_air() ? std::min(state.wakeup, watch_at_) : never; }

    /// A plan is about to start.
    void on_notice(Instant now, const Parcel& notice) {
        beacons.repeat(notice);
        notices.on_notice(now, notice);
        clock_calls_.on_notice(now);
        state.wakeup = now;
    }

    void survey_late(Instant now) {
        if (!state.synced || state.is_surveying(now)) return;
        came_late = true;
        late_survey_end = never;
        prober_.begin(now);
        noise.scan(now);
    }

    void start_afresh(Instant now) {
        state.lost.outlast_plan();
        state.runner.abandon(now);
        state.tables.front() = NeighbourTable(state.hardware, state.is_gateway);
        came_late = owes_probes_ = true;
        late_survey_end = never;
        caller.sweep(now, fresh_sweeps);
        noise.scan(now);
    }

    void search(Instant now) { search_.sweep(now); }
    [[nodiscard]] Duration search_gap(Instant now) const { return search_.turn_gap(now); }

    void run_timed_parts(Instant now) {
        if (now >= timer_) state.lateness.on_wakeup(now - timer_);
        if (timer_ != never) state.lateness.forget(now - ran_at_);
        ran_at_ = now;
        caller.expire(now);
        if (state.synced && state.follow_band(now)) noise.scan(now);
        Instant due = state.is_gateway ? wire_time.run(now) : search_.run(now);
        if (!state.is_gateway) due = std::min(due, keeper_.run(now));
        follow_epoch(now);
        // Where beacons share slots, the survey has put such losses down to the crowd.
        if (state.synced && !came_late && !state.is_surveying(now) && state.synced->timetable.has_slot_for_each())
            hearing.review(now, state.runner.clean_run(), [&] { return state.tables.front().clear_share(); });
        due = std::min(due, prober_.run(now));
        due = std::min(due, clock_calls_.run(now));
        due = std::min(due, run_late_survey(now));
        due = std::min(due, beacons.run(now));
        call_lost_neighbour(now);
        due = std::min(due, caller.run(now));
        due = std::min(due, tune(now));
        due = std::min(due, watch_.run(now));
        due = std::min(due, cell.run(now, came_late && late_survey_end == never));
        // A parcel's frame would drown the answers to a call.
        const Instant radio_needed_at = caller.is_free() && state.synced ? beacons.next_scheduled() : now;
        const Instant parcels_due = parcels.run(now, radio_needed_at);
        if (parcels_due > now || caller.is_free()) due = std::min(due, parcels_due);
        // Rounding between the two clocks can leave a part one microsecond short of its time.
        state.wakeup = timer_ = std::max(due, now + 1us);
    }

    /// Notices that the node has taken a time, or lost it.
    void follow_epoch(Instant now) {
        const std::optional<Epoch> epoch = state.synced ? std::optional(state.synced->epoch) : std::nullopt;
        if (std::exchange(epoch_, epoch) == epoch) return;
        parcels.end_epoch();
        counted_round_.reset();
        hearing = {};
        came_late = epoch && has_missed_survey(now);
        late_survey_end = never;
        if (!state.is_gateway || !epoch) return;
        beacons.restart();
        caller.stop();
        if (!came_late) beacons.announce(now);
        sweep_at_ = came_late ? now + late_gateway_wait * state.timing.cycle() : never;
    }

    /// What is polled after every event.
    void list_hot_memory(HotMemory& hot) const { hot.add(state, noise, hearing, notices, way_news, watch_at_); }

    JoinState state;
    NoiseMeter noise;
    HearingCheck hearing;
    SignalStep signal_step;
    CellWatch cell;
    ParcelRelay parcels;
    Caller caller;
    WireTime wire_time;
    BeaconSender beacons;
    NoticeRepeater notices;
    WayNews way_news;
    bool came_late = false;  ///< After its epoch's survey or, for a device, half of it.
    Instant late_survey_end = never;

private:
    [[nodiscard]] bool has_missed_survey(Instant now) const {
        const Duration survey = state.synced->timetable.survey_end().time_since_epoch();
        return state.network(now).time_since_epoch() >= (state.is_gateway ? survey : survey / 2);
    }

    void on_beacon(Instant now, std::size_t radio, const Reception& reception, const Beacon& beacon) {
        HeardBeacon heard{reception, beacon, caller.take_answer(now, beacon)};
        const bool is_own_epoch = state.synced && beacon.epoch == state.synced->epoch;
        heard.is_on_time = is_own_epoch && std::chrono::abs(beacon.sent_at - state.network(reception.started_at)) <=
                                               state.tolerance(reception.started_at);
        if (is_own_epoch && (heard.is_on_time || heard.is_answer) && !beacon.statement.empty()) {
            heard.is_vouched =
                state.runner.take_clock(reception, view(state.codec.before_statement(beacon)), view(beacon.statement));
        }
        if (state.is_gateway && heard.is_answer) wire_time.on_answer(now, heard);
        const bool is_present = state.is_gateway ? heard.is_on_time
                                : is_own_epoch   ? keeper_.on_beacon(now, heard)
                                                 : search_.on_beacon(now, heard);
        follow_epoch(now);
        // A survey's beacons are many, and change nothing that is due.
        if (!state.synced || !state.is_surveying(now) || heard.is_answer) state.wakeup = now;
        if (crowd_.on_beacon(heard.sender(), reception.rssi_dbm >= state.hardware.sensitivity_dbm + loud_db)) {
            state.crowd = crowd_.nodes() / static_cast<double>(state.hardware.channels.size());
            state.runner.set_crowd(state.crowd);
        }
        if (!is_present) return;
        // A revoked device still has the join key.
        if (!state.is_gateway && (heard.is_vouched || !state.has_hop_key(now))) state.retune(now, beacon.tuning);
        state.synced->hears_a_plan |= !beacon.statement.empty();
        if (!beacon.notice.empty())
            parcels.on_parcel(now, {.direction = Direction::down,
                                    .device = state.self,
                                    .sealed = {beacon.notice.begin(), beacon.notice.end()},
                                    .is_overheard = true});

        const bool is_due = counted_round_ && beacon.sent_at >= counted_round_->from &&
                            beacon.sent_at < counted_round_->until && reception.channel == counted_round_->channel &&
                            !beacon.answers;
        NeighbourTable& table = state.tables[radio];
        const Neighbour* before = table.find(heard.sender());
        const bool had_plan = before != nullptr && before->has_plan;
        const bool has_stepped = table.on_beacon(reception, with_aged_rank(now, beacon),
                                                 is_due || (heard.is_answer && caller.is_probing()), heard.is_answer);
        if (has_stepped && heard.sender() == state.parent()) signal_step = {heard.sender(), now};
        if (const Neighbour* known = table.find(heard.sender()); known != nullptr && known->has_plan && !had_plan)
            way_news.on_neighbour_planned(now, *known);

        // Neighbours that are cut off together would vouch for each other's ranks, and their parcels would go in
        // circles.
        if (const std::optional<Stamp> doubtful = state.last_doubtful_stamp(); doubtful && beacon.stamp > *doubtful)
            state.tables[radio].forget_ranks_until(*doubtful);

        // Answers come in runs on one channel, and to all radios at once, so one lucky channel would count many times.
        if (!beacon.answers) cell.on_beacon(reception);
        state.lost.on_beacon(now, reception, heard.is_answer);
        if (beacon.answers) beacons.on_answer(now, *beacon.answers);
    }

    /// A node that runs a plan seldom hears of changes to its rank, and may be cut off without knowing it. So a device
    /// without a plan counts the age of that news against it.
    [[nodiscard]] Beacon with_aged_rank(Instant now, Beacon beacon) const {
        if (state.is_gateway || !came_late || state.has_hop_key(now) || beacon.statement.empty() ||
            beacon.rank >= unserved_rank)
            return beacon;
        const Stamp age = std::max<Stamp>(stamp_at(beacon.sent_at, state.timing) - beacon.stamp, 0);
        beacon.rank =
            static_cast<Rank>(std::min<Stamp>(beacon.rank + age * perfect_hop / stamps_for_a_hop, unserved_rank - 1));
        return beacon;
    }

    /// A crowd that has only restarted would all probe, once one newcomer had begun.
    [[nodiscard]] bool may_probe_unasked(Instant now) const {
        return !state.is_gateway && state.synced && came_late && now >= late_survey_end && !state.has_hop_key(now) &&
               2 * state.tables.front().current() < state.hardware.neighbours;
    }

    /// When a late gateway has listened for long enough to know whom to probe. In a large plant a few seconds are
    /// little beside the plan's delivery, and a gateway that knows few links gets a cell that they can't carry.
    [[nodiscard]] Instant listened_at() const {
        const Timetable& timetable = state.synced->timetable;
        if (timetable.has_slot_for_each()) return state.synced->since;
        return state.synced->since + std::min(timetable.report_spread(), Timetable::beacon_period(state.timing));
    }

    /// A node that has missed the survey has little more than the answers to its calls.
    Instant run_late_survey(Instant now) {
        if (!came_late || late_survey_end != never) return never;
        if (sweep_at_ != never) {
            if (now < sweep_at_) return sweep_at_;
            owes_probes_ = !state.has_hop_key(now);
            if (owes_probes_ && now < listened_at()) return listened_at();
            sweep_at_ = never;
            if (owes_probes_) caller.sweep(now, late_gateway_sweeps);
        }
        if (!caller.is_sweeping() && std::exchange(owes_probes_, false)) {
            prober_.begin(now);
            return now;
        }
        if (caller.is_sweeping() || prober_.is_probing()) return never;
        if (noise.is_scanning()) return now + state.timing.cycle();
        late_survey_end = now;
        // Only now can it hear the calls that an announcement brings.
        if (state.is_gateway && !state.has_hop_key(now)) beacons.announce(now);
        return never;
    }

    void call_lost_neighbour(Instant now) {
        const std::optional<Address> lost = state.synced && caller.is_free() ? state.lost.take_call() : std::nullopt;
        if (!lost) return;
        const Neighbour* known = state.tables.front().find(*lost);
        const std::size_t radios = known != nullptr && known->gateway ? known->gateway->count : 1;
        const RadioId radio{*lost, static_cast<std::uint8_t>(state.random.below(radios))};
        caller.call(now, *lost, state.synced->timetable.home(radio, radios, state.network(now)).channel);
    }

    void begin_round(Instant now, const Timetable::Stay& round) {
        const Instant quiet_end = state.local(round.from + state.synced->timetable.quiet());
        const bool is_counted = counted_round_ && counted_round_->from == round.from;
        if (is_counted || now >= quiet_end || beacons.is_announcing()) return;
        counted_round_ = round;
        for (NeighbourTable& table : state.tables) table.begin_round(round.channel);
        // The neighbours' announcements are over by the second round.
        if (now >= state.synced->since + state.synced->timetable.round())
            noise.measure_silence(now, quiet_end - state.timing.guard);
    }

    Instant tune(Instant now) {
        std::optional<Channel> elsewhere = caller.channel();
        if (!elsewhere && !state.is_gateway) elsewhere = search_.channel(now);
        std::optional<Timetable::Stay> stay;
        for (std::size_t radio = 0; radio < tuned_.size(); ++radio) {
            const RadioId id{state.self, static_cast<std::uint8_t>(radio)};
            if (state.synced) stay = state.synced->timetable.home(id, tuned_.size(), state.network(now));
            if (!stay && !elsewhere) return never;
            const Channel channel = elsewhere ? *elsewhere : stay->channel;
            if (std::exchange(tuned_[radio], channel) != channel) state.radios[radio].listen(channel);
        }
        if (!stay) return never;
        if (state.is_surveying(now)) begin_round(now, *stay);
        return state.local(stay->until);
    }

    CrowdCount crowd_;
    JoiningListener& listener_;
    BeaconWatch watch_;
    LinkProber prober_;
    ClockCalls clock_calls_;
    TimeKeeper keeper_;
    EpochSearch search_;
    std::vector<Channel> tuned_;
    std::optional<Epoch> epoch_;
    std::optional<Timetable::Stay> counted_round_;
    Instant sweep_at_ = never;
    bool owes_probes_ = false;  ///< Once the sweep has found its neighbours.
    Instant watch_at_ = never;  ///< For the parts that run after every event.
    Instant ran_at_;
    Instant timer_ = never;  ///< The wake-up that the last run asked for.
};

Joining::Joining(Instant now, const StationConfig& config, bool is_gateway, const Key& join_key, SharedRadios& radios,
                 PlanRunner& runner, JoiningListener& listener)
    : logic_(std::make_unique<Logic>(now, config, is_gateway, join_key, radios, runner, listener)) {}

Joining::~Joining() = default;

void Joining::on_frame(Instant now, std::size_t radio, const Reception& reception) {
    logic_->on_frame(now, radio, reception);
}

void Joining::on_energy(Instant now, std::size_t /*radio*/, Channel channel, float dbm) {
    logic_->noise.on_energy(now, channel, dbm);
}

void Joining::on_parcel(Instant now, const Parcel& parcel) { logic_->parcels.on_parcel(now, parcel); }
void Joining::on_returned(Instant now, const Parcel& parcel) { logic_->parcels.on_returned(now, parcel); }
void Joining::run(Instant now) { logic_->run(now); }
Instant Joining::next_wakeup() const { return logic_->next_wakeup(); }
void Joining::list_hot_memory(HotMemory& hot) const { logic_->list_hot_memory(hot); }

const std::optional<SharedTime>& Joining::time() const { return logic_->state.time; }

Instant Joining::surveyed_at() const {
    const JoinState& state = logic_->state;
    if (!state.synced) return never;
    return logic_->came_late ? logic_->late_survey_end : state.local(state.synced->timetable.survey_end());
}

Duration Joining::report_spread() const {
    const JoinState& state = logic_->state;
    return state.synced && !logic_->came_late ? state.synced->timetable.report_spread() : 0us;
}

std::vector<RadioSurvey> Joining::survey(Instant /*now*/) const {
    const JoinState& state = logic_->state;
    const ByChannel<float>& noise_dbm = logic_->noise.noise_dbm();
    std::vector<RadioSurvey> radios;
    for (const NeighbourTable& table : state.tables) {
        RadioSurvey& radio =
            radios.emplace_back(RadioSurvey{{state.self, static_cast<std::uint8_t>(radios.size())}, noise_dbm});
        if (!state.synced) continue;
        const Timetable& timetable = state.synced->timetable;
        radio.heard = table.links(noise_dbm, logic_->came_late || !timetable.has_slot_for_each(),
                                  timetable.survey_end().time_since_epoch());
        if (!logic_->came_late) continue;
        for (HeardLink& link : radio.heard) allow_for_luck(link, state.hardware);
    }
    return radios;
}

RadioSurvey Joining::ways_up(Instant now, Instant since) const {
    RadioSurvey radio = survey(now).front();
    std::erase_if(radio.heard, [&](const HeardLink& link) {
        const Neighbour& neighbour = *logic_->state.tables.front().find(link.from);
        return neighbour.heard_at < since || neighbour.rank >= unserved_rank;
    });
    return radio;
}

bool Joining::hears_a_plan() const { return logic_->state.synced && logic_->state.synced->hears_a_plan; }
void Joining::survey_late(Instant now) { logic_->survey_late(now); }
void Joining::start_afresh(Instant now) { logic_->start_afresh(now); }
void Joining::search(Instant now) { logic_->search(now); }
Duration Joining::search_gap(Instant now) const { return logic_->search_gap(now); }
double Joining::caution() const { return logic_->state.caution(); }
Instant Joining::noise_changed_at() const { return logic_->noise.changed_at(); }
Instant Joining::hearing_mended_at() const { return logic_->hearing.mended_at(); }
SignalStep Joining::signal_step() const { return logic_->signal_step; }
const LinkLosses& Joining::losses() const { return logic_->state.lost.losses(); }
Instant Joining::losses_changed_at() const { return logic_->state.lost.changed_at(); }

void Joining::send(Instant now, const Parcel& parcel) {
    logic_->notices.on_sent(now, parcel);
    if (logic_->came_late) logic_->way_news.on_sent(now, parcel);
    if (parcel.device != broadcast) return logic_->parcels.send(now, parcel);
    logic_->on_notice(now, parcel);
}
std::size_t Joining::backlog() const { return logic_->parcels.backlog(); }
const ParcelDrops& Joining::drops() const { return logic_->parcels.drops(); }

void Joining::set_plant(const std::vector<Address>& gateways, std::size_t devices) {
    logic_->wire_time.set_plant(gateways, devices);
}

void Joining::watch(std::vector<Address> devices) { logic_->cell.set_devices(std::move(devices)); }
std::vector<Sighting> Joining::take_sightings() { return logic_->cell.take_sightings(); }
void Joining::set_band(const ChannelList& band) { logic_->wire_time.set_band(band); }

void Joining::go_on_air(Instant now, RadioGroup group, const std::optional<PastEpoch>& past) {
    JoinState& state = logic_->state;
    state.gateway = {group, static_cast<std::uint8_t>(state.radios.count())};
    for (std::uint8_t radio = 0; radio < state.gateway->count; ++radio)
        state.radios[radio].join_group(radio_address(group, radio));
    logic_->wire_time.go_on_air(now, past);
    state.wakeup = now;
}

bool Joining::has_asked_devices() const { return logic_->wire_time.has_asked_devices(); }

void Joining::start_again(Instant now) { logic_->wire_time.start_again(now); }

void Joining::set_serving(Instant now, bool serving) {
    JoinState& state = logic_->state;
    if (std::exchange(state.serving, serving) == serving) return;
    // Devices of another epoch have ignored it so far.
    if (serving && state.synced && !state.has_hop_key(now)) logic_->beacons.announce(now);
    state.wakeup = now;
}

void Joining::on_peer_link(Instant now, Address gateway, bool up) {
    logic_->wire_time.on_link(gateway, up);
    logic_->state.wakeup = now;
}

void Joining::on_peer(Instant now, Address gateway, ByteView bytes) {
    logic_->wire_time.on_message(now, gateway, bytes);
}

std::vector<std::uint8_t> Joining::save() const { return logic_->wire_time.save(); }

bool Joining::resume(Instant now, ByteView saved) {
    if (!logic_->wire_time.resume(now, saved)) return false;
    logic_->follow_epoch(now);
    return true;
}

}  // namespace punctual::mesh
