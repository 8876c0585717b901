#include "old_mesh/fuzz_input.hpp"

#include "old_mesh/rig.hpp"
#include "punctual/core/check.hpp"
#include "punctual/mesh/frame/message_key.hpp"
#include "punctual/mesh/frame/proof_body.hpp"

namespace punctual::mesh::old {
namespace {

constexpr std::size_t stranger_count = 16;
constexpr std::uint16_t first_stranger = 16;
constexpr std::size_t flow_count = 4;

template <class Value>
Value pick(std::uint64_t bits, std::initializer_list<Value> values) {
    return values.begin()[bits % values.size()];
}

Rig::Settings settings_from(std::uint64_t bits) {
    Rig::Settings settings;
    settings.router = mesh::old::names()[bits % mesh::old::names().size()];
    settings.gateway_radios = 1 + (bits >> 4) % 16;
    settings.hardware.channels.resize(pick(bits >> 8, {16, 1, 2, 5}));
    settings.hardware.neighbours = pick(bits >> 10, {32, 1, 2, 5});
    settings.hardware.queue_messages = pick(bits >> 12, {64, 1, 2, 12});
    return settings;
}

/// A neighbour that holds the mesh's keys.
struct Stranger {
    explicit Stranger(Address self) : guard(start, self, keys_of(self), blocks) {}

    Flash flash;
    Blocks blocks{flash};
    FrameGuard guard;
    TransmitResult::Outcome outcome = TransmitResult::Outcome::acknowledged;
    std::optional<Ack> ack;
};

class Fuzzer {
public:
    explicit Fuzzer(const Rig::Settings& settings) : rig_(settings) {
        for (std::uint16_t i = 0; i < stranger_count; ++i) strangers_.emplace_back(Address(first_stranger + i));
        rig_.answer_for_others = [this](const Transmission& job, TransmitResult& result) {
            Stranger& stranger = strangers_[number(job.frame.destination) % stranger_count];
            result.outcome = stranger.outcome;
            if (stranger.ack) result.ack_body = stranger.guard.make_ack(rig_.now, *stranger.ack);
            // An answer counts only if it names a frame that asked for it.
            if (stranger.ack && stranger.ack->answer)
                stranger.ack->answer->ticket = ticket_of(job.frame.source, job.frame.sequence);
        };
        for (std::uint16_t id = 0; id < flow_count; ++id) {
            flows_[id] = id % 2 == 0 ? sensor_flow : valve_flow;
            flows_[id].id = FlowId{id};
            rig_.open(flows_[id]);
        }
    }

    void take(Step step, ByteReader piece) {
        const std::uint64_t bits = piece.take_uint(1);
        FlowSpec& flow = flows_[bits % flow_count];
        switch (step) {
            case Step::packet:
                return take_packet(bits, piece);
            case Step::raw_frame:
                return rig_.receive(victim(bits), {.frame = frame_of(bits, piece)});
            case Step::wait:
                return rig_.run_for(static_cast<std::int64_t>(bits * bits) * 50us);
            case Step::open:
                return open(flow, piece.take_uint(3));
            case Step::close:
                return rig_.device->close(rig_.now, flow.id);
            case Step::reading:
                return rig_.device->send(rig_.now, flow.id,
                                         Payload(std::clamp<std::size_t>(piece.left(), 1, max_payload_bytes)));
            case Step::command:
                return rig_.command(flow, piece.take_uint(std::min<std::size_t>(piece.left(), 8)));
            case Step::answer:
                return set_answer(bits, piece);
            case Step::serve:
                return rig_.root->set_serving(rig_.now, bits % 2 == 0);
            default:
                return bits % 2 == 0 ? rig_.restart_device() : rig_.restart_gateway();
        }
    }

    FuzzTally finish() {
        rig_.run_for(2s);
        return {packets_, rig_.gateway.arrivals.size(), rig_.commands.size()};
    }

private:
    static Address victim(std::uint64_t bits) { return (bits & 0x30) == 0x30 ? gateway_address : device_address; }

    static Frame frame_of(std::uint64_t bits, ByteReader& piece) {
        const ByteView body = piece.take(std::min(piece.left(), max_body_bytes));
        return {.source = Address(first_stranger + bits % stranger_count),
                .destination = (bits & 0xc0) == 0xc0 ? broadcast : victim(bits),
                .body = {body.begin(), body.end()}};
    }

    void take_packet(std::uint64_t bits, ByteReader& piece) {
        Transmission transmission{.frame = frame_of(bits, piece)};
        const bool to_all = transmission.frame.destination == broadcast;
        Packet packet;
        if (!decode(transmission.frame, rig_.now, packet) || (to_all && !packet.hello)) return;
        check(bytes_for(encoded_bits(packet)) <= transmission.frame.body.size(),
              "a packet is no larger than its frame");
        FrameGuard& guard = strangers_[bits % stranger_count].guard;
        if (packet.hello) {
            if (to_all || (bits & 0x40) == 0) packet.hello->epoch = guard.lifetime().epoch;
            if ((bits & 0x10) == 0) packet.hello->uptime = floor<std::chrono::milliseconds>(rig_.now - start);
        }
        for (Message& message : packet.messages) {
            const std::optional<ProofBody> proof = decode_proof(message.payload);
            if (proof && proof->report && message.kind == Kind::proof) message.serial = proof->report->next_serial;
            if (number(message.flow) < flow_count) device_key_.seal(message, flows_[number(message.flow)]);
        }
        const Lifetime receiver = rig_.lifetime(victim(bits));
        guard.seal(rig_.now, packet, to_all ? nullptr : &receiver, transmission);
        rig_.receive(victim(bits), transmission);
        ++packets_;
    }

    void open(FlowSpec& flow, std::uint64_t bits) {
        flow.direction = pick(bits, {Direction::up, Direction::down});
        flow.period = pick<Duration>(bits >> 1, {250ms, 1ms, 4s, 24h});
        flow.min_period = pick<Duration>(bits >> 3, {flow.period, 1ms});
        flow.deadline = pick<Duration>(bits >> 4, {250ms, 1ms, 20ms, 60s});
        flow.q = pick(bits >> 6, {0.95, 0.01, 0.5, 0.999999});
        flow.priority = static_cast<std::uint8_t>(bits >> 8);
        rig_.open(flow);
    }

    void set_answer(std::uint64_t bits, ByteReader& piece) {
        using enum TransmitResult::Outcome;
        Stranger& stranger = strangers_[bits % stranger_count];
        stranger.outcome = pick(bits >> 4, {acknowledged, no_ack, channel_busy, cancelled});
        const auto byte = [&] { return static_cast<std::uint8_t>(piece.take_uint(1)); };
        const Advert advert{byte(), static_cast<std::uint8_t>(byte() & max_hops), {byte(), byte(), byte()}};
        stranger.ack = piece.ok() ? std::optional(Ack{advert}) : std::nullopt;
        std::int64_t second = 0;
        if (const auto whole = decode_ack(piece.take(piece.left()), second)) stranger.ack = whole;
    }

    Rig rig_;
    MessageKey device_key_{keys_of(device_address).device};
    std::deque<Stranger> strangers_;
    std::array<FlowSpec, flow_count> flows_;
    std::size_t packets_ = 0;
};

}  // namespace

FuzzTally feed_fuzz_input(ByteView input) {
    ByteReader reader(input);
    Fuzzer fuzzer(settings_from(reader.take_uint(2)));
    while (reader.left() > 0) {
        const auto step = static_cast<Step>(reader.take_uint(1) % number(Step::count));
        const std::size_t length = reader.take_uint(1) % (2 + max_body_bytes);
        fuzzer.take(step, ByteReader(reader.take(std::min(length, reader.left()))));
    }
    return fuzzer.finish();
}

}  // namespace punctual::mesh::old
