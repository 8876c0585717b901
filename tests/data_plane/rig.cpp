#include "data_plane/rig.hpp"

#include <fmt/core.h>

namespace punctual::mesh {
namespace {

Plant huddle(std::size_t nodes, const std::function<void(RadioSettings&)>& adjust) {
    Plant plant;
    for (std::size_t index = 0; index < nodes; ++index) {
        plant.directory.devices.push_back({.name = fmt::format("D{}", index), .address = node(index)});
        plant.positions.emplace_back(Position{});
    }
    plant.directory.devices.front().role = Role::gateway;
    for (std::size_t index = 1; index < nodes; ++index) plant.directory.devices[index].role = Role::sensor;
    RadioSettings& radio = plant.radio;
    radio.gateway_radios = 2;
    radio.shadowing_db = radio.channel_spread_db = radio.fading_db = radio.receiver_spread_db = 0;
    if (adjust) adjust(radio);
    return plant;
}

Tag tag_of(const Message& message) { return static_cast<Tag>(Random(message.serial).bits()); }

constexpr std::int8_t planned_power_dbm = -20;

}  // namespace

Sketch::Sketch(std::size_t nodes, const Hardware& hardware) : timing_(hardware), channels_(hardware.channels) {
    for (std::size_t index = 0; index < nodes; ++index) plan.push_back({.node = node(index)});
}

Link& Sketch::link(std::size_t from, std::size_t to, Link::Use use) {
    std::vector<Link>& links = plan[from].links;
    for (Link& held : links) {
        if (held.neighbour == node(to) && held.use == use) return held;
    }
    const int hops = use == Link::Use::down ? 0 : to == 0 ? 1 : plan[to].links.front().hops + 1;
    return links.emplace_back(
        Link{node(to), to == 0 ? std::optional(RadioGroup{}) : std::nullopt, use, static_cast<std::uint8_t>(hops)});
}

void Sketch::appoint(std::size_t child, std::size_t parent, Tick start, int onward, Tick length) {
    Appointment out{.start = start, .length = length, .onward = onward * timing_.tick};
    IncomingAppointment in{.child = node(child), .start = start, .length = length};
    for (std::size_t place = 0; place < channels_.size(); place += most_appointment_channels) {
        out.channels.push_back({channels_[place], planned_power_dbm, 0.99F});
        in.channels.push_back(channels_[place]);
    }
    link(child, parent, Link::Use::parent).appointments.push_back(out);
    plan[parent].incoming.push_back(in);
}

void Sketch::window(std::size_t from, std::size_t to, Link::Use use, Tick start, int onward, Tick clear,
                    std::uint8_t radio) {
    const Channel channel = channels_[(start + 3 * to) % channels_.size()];
    const std::uint8_t far_radio = to == 0 ? radio : 0;
    link(from, to, use)
        .windows.push_back({start,
                            from == 0 ? radio : std::uint8_t{},
                            far_radio,
                            {channel, planned_power_dbm, 0.99F},
                            clear,
                            56,
                            onward * timing_.tick});
    std::vector<Window>& windows = plan[to].windows;
    const Window own{start, channel, far_radio, use != Link::Use::down};
    if (std::ranges::count(windows, own) == 0)
        windows.insert(std::ranges::upper_bound(windows, start, {}, &Window::start), own);
}

void Sketch::route(FlowId flow, const std::vector<std::size_t>& path) {
    for (std::size_t place = 0; place + 1 < path.size(); ++place)
        plan[path[place]].routes.push_back(
            {flow, {node(path[place + 1]), static_cast<std::uint8_t>(path.size() - place - 1)}});
}

class Rig::Node final : public ParcelHandler,
                        public CarrierListener,
                        public RootCarrierHost,
                        public TagJudge,
                        public DropSink {
public:
    Node(Rig& rig, std::size_t index) : radios(radios_of(rig, index)), rig_(rig), index_(index) {
        const StationConfig config{node(index), rig.plant.radio.hardware, rig.random_.bits()};
        const Instant now = rig.now(index);
        if (index == 0) {
            plane = std::make_unique<DataPlane>(now, config, radios, *this, *this, *this, *this);
            plane->set_serving(now, true);
            plane->set_wired_time({3ms, 1ms});
            for (std::size_t radio = 0; radio < radios.count(); ++radio)
                radios[radio].join_group(radio_address({}, static_cast<std::uint8_t>(radio)));
        } else {
            plane = std::make_unique<DataPlane>(now, config, radios, *this, *this, *this);
        }
        const double rate = 1 / (1 + 1e-6 * rig.air.clock(index).drift_ppm());
        plane->set_time(now, ClockMapping{now, NetworkTime(rig.air.now().time_since_epoch()), rate});
    }

    void on_parcel(Instant /*now*/, const Parcel& parcel) override { rig_.parcels.emplace_back(node(index_), parcel); }
    void on_returned(Instant /*now*/, const Parcel& parcel) override { rig_.returned.push_back(parcel); }
    void on_command(Instant /*now*/, const Message& command) override { arrive(command); }
    void on_message(Instant /*now*/, const Message& message) override { arrive(message); }
    bool on_grant(Instant /*now*/, const Grant& /*grant*/) override { return false; }
    void on_route_down(Instant /*now*/, FlowId flow, const std::optional<PathReport>& path,
                       Duration /*cost*/) override {
        rig_.ways_down[flow] = path;
    }
    const FlowSpec* find_flow(FlowId flow) override {
        return rig_.valves.contains(flow) ? &rig_.valves[flow] : nullptr;
    }
    [[nodiscard]] mesh::NodeKeys& keys() override {
        throw std::logic_error("the data plane has no use for keys of devices");
    }
    void send_to_peer(Address /*gateway*/, ByteView /*bytes*/) override {}
    void compute(Job /*job*/, std::function<void(Instant)> /*done*/) override {}
    std::optional<Tag> expected_tag(const Message& reading) override {
        return tag_of(reading) + (reading.flow == rig_.forged ? 1 : 0);
    }
    void on_drop(FlowId /*flow*/, DropReason reason) override { ++drops[reason]; }

    SharedRadios radios;
    std::unique_ptr<DataPlane> plane;
    std::map<DropReason, int> drops;
    TrueTime wake_at;
    bool stopped = false;
    int wakeups = 0;
    int frames = 0;

private:
    static std::vector<Radio*> radios_of(Rig& rig, std::size_t index) {
        std::vector<Radio*> all(rig.air.radio_count(index));
        for (std::size_t radio = 0; radio < all.size(); ++radio) all[radio] = &rig.air.radio({index, radio});
        return all;
    }

    void arrive(const Message& message) {
        Sent& record = rig_.sent.at(message.serial);
        EXPECT_EQ(message.tag, tag_of(message));
        // No hop may give a message more time than it had. Each clock may run slow.
        const Duration allowance = scaled(record.deadline, 2e-6 * rig_.plant.radio.hardware.clock_ppm) + 2us;
        EXPECT_LE(rig_.air.clock(index_).when(message.expires), record.at + record.deadline + allowance);
        if (record.copies++ == 0) record.arrived = rig_.air.now();
        record.weak_hop = message.weak_hop;
    }

    Rig& rig_;
    std::size_t index_;
};

Rig::Rig(std::size_t nodes, const std::function<void(RadioSettings&)>& adjust, std::uint64_t seed)
    : plant(huddle(nodes, adjust)), air(plant, {.seed = seed}, *this), random_(seed) {
    for (std::size_t index = 0; index < nodes; ++index) nodes_.push_back(std::make_unique<Node>(*this, index));
}

Rig::~Rig() = default;

DataPlane& Rig::operator[](std::size_t index) {
    nodes_[index]->wake_at = air.now();
    return *nodes_[index]->plane;
}

void Rig::adopt(const NodePlan& part, Duration delay, std::uint8_t key) {
    const Duration cycle = Timing(plant.radio.hardware).cycle();
    const NetworkTime start(((air.now() + delay).time_since_epoch() / cycle + 1) * cycle);
    (*this)[number(part.node)].adopt(now(number(part.node)), {part, start, Key{key}});
}

void Rig::adopt(const Plan& plan, Duration delay, std::uint8_t key) {
    for (const NodePlan& part : plan) adopt(part, delay, key);
}

void Rig::start(const Plan& plan) {
    adopt(plan);
    run_for(60 * Timing(plant.radio.hardware).cycle());
}

void Rig::run(std::size_t index) {
    Node& at = *nodes_[index];
    if (index == 0) at.plane->report_ways_down(now(index));
    at.plane->run(now(index));
    const Instant wanted = at.plane->next_wakeup();
    ASSERT_GT(wanted, now(index));
    at.wake_at = air.clock(index).when(wanted);
    if (wanted != never) at.wake_at += random_.between({}, late_wakeups);
}

void Rig::run_for(Duration time) {
    for (const TrueTime end = air.now() + time;;) {
        const auto wake_at = [](const std::unique_ptr<Node>& at) { return at->stopped ? end_of_time : at->wake_at; };
        const auto first = std::ranges::min_element(nodes_, {}, wake_at);
        if (air.step(std::clamp(wake_at(*first), air.now(), end))) continue;
        if (wake_at(*first) > end) return;
        ++(*first)->wakeups;
        run(first - nodes_.begin());
    }
}

void Rig::on_frame(TrueTime /*time*/, RadioPlace place, const Reception& reception) {
    ++nodes_[place.device]->frames;
    nodes_[place.device]->plane->on_frame(now(place.device), place.radio, reception);
    run(place.device);
}

void Rig::on_transmit_done(TrueTime /*time*/, RadioPlace place, const TransmitResult& result) {
    nodes_[place.device]->radios.on_transmit_done(now(place.device), place.radio, result);
    run(place.device);
}

void Rig::send(std::size_t from, FlowId flow, Terms terms) {
    Message message{.kind = terms.kind,
                    .priority = terms.priority,
                    .q_class = terms.q_class,
                    .flow = flow,
                    .serial = sent.size(),
                    .expires = now(from) + terms.deadline,
                    .payload = {1, 2, 3, 4, 5}};
    message.tag = tag_of(message);
    sent.push_back({flow, air.now(), terms.deadline});
    (*this)[from].submit(now(from), message);
}

void Rig::repeat(Duration pace, Duration time, const std::function<void()>& offer) {
    for (const TrueTime end = air.now() + time; air.now() < end; run_for(pace)) offer();
    run_for(10 * Timing(plant.radio.hardware).cycle());
}

double Rig::on_time(FlowId flow, TrueTime since) const {
    double all = 0;
    double good = 0;
    for (const Sent& record : sent) {
        if (record.flow != flow || record.at < since) continue;
        ++all;
        good += record.arrived && *record.arrived <= record.at + record.deadline ? 1 : 0;
    }
    return good / all;
}

void Rig::power_off(std::size_t index) {
    air.set_power(index, false);
    nodes_[index]->stopped = true;
}

void Rig::restart(std::size_t index) {
    air.set_power(index, false);
    air.set_power(index, true);
    nodes_[index] = std::make_unique<Node>(*this, index);
}

void Rig::set_paused(std::size_t index, bool paused) {
    nodes_[index]->stopped = paused;
    air.set_paused(index, paused);
}

void Rig::schedule(Event event) {
    event.at = air.now().time_since_epoch();
    air.schedule(event);
}

int Rig::drops(std::size_t index, DropReason reason) const { return nodes_[index]->drops[reason]; }
int Rig::wakeups(std::size_t index) const { return nodes_[index]->wakeups; }
int Rig::frames_heard(std::size_t index) const { return nodes_[index]->frames; }

}  // namespace punctual::mesh
