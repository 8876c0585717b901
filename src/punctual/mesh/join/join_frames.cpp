#include "punctual/mesh/join/join_frames.hpp"

#include <algorithm>
#include <bit>

#include "punctual/core/overloaded.hpp"

namespace punctual::mesh {
namespace {

constexpr std::size_t epoch_bits = 32;
/// Of ticks. The short form lasts through any survey, and the long one for 28 years or more.
constexpr std::size_t short_time_bits = 18;
constexpr std::size_t long_time_bits = 44;
constexpr std::size_t age_bits = 10;
constexpr Stamp most_coded_age = (1 << age_bits) - 1;
constexpr std::size_t group_bits = std::bit_width(radio_groups - 1);
constexpr std::size_t radios_bits = std::bit_width(most_radios - 1U);
constexpr std::size_t queued_bits = 8;
constexpr std::size_t ack_tag_bytes = 2;

constexpr std::size_t gateway_beacon_bits = frame_kind_bits + epoch_bits + plant_size_bits + 1 + short_time_bits +
                                            age_bits + rank_bits + 1 + CrystalReading::phase_bits +
                                            CrystalReading::rate_bits + CrystalReading::doubt_bits + 1 + group_bits +
                                            radios_bits + 1;
static_assert(bytes_for(gateway_beacon_bits) + tag_bytes == survey_beacon_bytes);
static_assert(bytes_for(gateway_beacon_bits - short_time_bits + long_time_bits + challenge_bits + 1) +
                  ClockStatement::static_capacity + tag_bytes ==
              most_beacon_bytes);

static_assert(bytes_for(rank_bits + queued_bits + 1) + ack_tag_bytes == relay_state_bytes);

constexpr Channel lowest_channel = 11;
constexpr std::size_t channel_bits = 4;

constexpr auto tuned_mark = static_cast<PlantSize>(number(largest_plant_size) + 1);
/// In beacon periods. It also bounds how long a forged start can keep a true one out.
constexpr std::size_t tuning_lead_bits = 5;
static_assert(bytes_for(plant_size_bits + byte_bits + channel_set_bits + 1) == tuning_bytes);

void put_tuning(BitWriter& out, const Tuning& tuning, NetworkTime sent_at, Duration period) {
    out.put(tuning.changes, byte_bits);
    out.put(number(tuning.after), channel_set_bits);
    out.put_flag(sent_at < tuning.from);
    if (sent_at >= tuning.from) return;
    out.put(number(tuning.before), channel_set_bits);
    out.put(std::min<std::int64_t>((tuning.from - sent_at - 1us) / period, (1 << tuning_lead_bits) - 1),
            tuning_lead_bits);
}

Tuning take_tuning(BitReader& in, NetworkTime sent_at, Duration period) {
    Tuning tuning{.changes = in.take_byte()};
    tuning.before = tuning.after = in.take<ChannelSet>(channel_set_bits);
    if (!in.take_flag()) return tuning;
    tuning.before = in.take<ChannelSet>(channel_set_bits);
    tuning.from =
        NetworkTime((sent_at.time_since_epoch() / period + 1 + in.take<std::int64_t>(tuning_lead_bits)) * period);
    return tuning;
}

Call take_call(BitReader& in) {
    Call call{in.take<Challenge>(challenge_bits), in.take_flag()};
    if (in.take_flag()) call.answer_on = lowest_channel + in.take<Channel>(channel_bits);
    return call;
}

}  // namespace

Stamp stamp_at(NetworkTime time, const Timing& timing) {
    return time.time_since_epoch() / (stamp_cycles * timing.cycle());
}

bool is_in_range(NetworkTime time, const Timing& timing) {
    return time >= NetworkTime() && time.time_since_epoch() / timing.tick >> long_time_bits == 0;
}

/// The slot's guards are what a late host has to spare.
Duration knock_delay(const Timing& timing) {
    return timing.slot_ticks(knock_bytes, max_ack_body_bytes) * timing.tick + timing.interframe;
}

Tag JoinCodec::tag(Address source, Address destination, ByteView body) const {
    Bytes<max_frame_bytes> covered{air_version};
    put_uint(covered, number(source), 2);
    put_uint(covered, number(destination), 2);
    covered.insert(covered.end(), body.begin(), body.end());
    return key_.tag(view(covered));
}

void JoinCodec::append_tag(Frame& frame) const {
    put_uint(frame.body, tag(frame.source, frame.destination, view(frame.body)), tag_bytes);
}

FrameBody JoinCodec::before_statement(const Beacon& beacon) const {
    FrameBody body;
    BitWriter out(body);
    out.put(number(FrameKind::beacon), frame_kind_bits);
    out.put(number(beacon.epoch), epoch_bits);
    if (beacon.tuning) out.put(number(tuned_mark), plant_size_bits);
    out.put(number(beacon.size), plant_size_bits);
    const auto ticks = static_cast<std::uint64_t>(beacon.sent_at.time_since_epoch() / timing_.tick);
    const bool is_long = ticks >> short_time_bits != 0 || !beacon.notice.empty();
    out.put_flag(is_long);
    out.put(ticks, is_long ? long_time_bits : short_time_bits);
    out.put(std::clamp<Stamp>(stamp_at(beacon.sent_at, timing_) - beacon.stamp, 0, most_coded_age), age_bits);
    if (beacon.tuning) put_tuning(out, *beacon.tuning, beacon.sent_at, Timetable::beacon_period(timing_));
    out.put(beacon.rank, rank_bits);
    out.put_flag(beacon.is_minority);
    out.put(beacon.crystal.phase, CrystalReading::phase_bits);
    out.put(beacon.crystal.rate, CrystalReading::rate_bits);
    out.put(beacon.crystal.doubt, CrystalReading::doubt_bits);
    out.put_flag(beacon.gateway.has_value());
    if (beacon.gateway) {
        out.put(number(beacon.gateway->group), group_bits);
        out.put(beacon.gateway->count - 1, radios_bits);
    }
    out.put_flag(beacon.answers.has_value());
    if (beacon.answers) out.put(number(*beacon.answers), challenge_bits);
    if (is_long) out.put_flag(!beacon.notice.empty());
    out.put_bytes(view(beacon.notice));
    out.finish();
    return body;
}

std::optional<Beacon> JoinCodec::take_beacon(BitReader& in) const {
    Beacon beacon{.epoch = in.take<Epoch>(epoch_bits), .size = in.take<PlantSize>(plant_size_bits)};
    const bool is_tuned = beacon.size == tuned_mark;
    if (is_tuned) beacon.size = in.take<PlantSize>(plant_size_bits);
    const bool is_long = in.take_flag();
    beacon.sent_at = NetworkTime(in.take<std::int64_t>(is_long ? long_time_bits : short_time_bits) * timing_.tick);
    beacon.stamp = stamp_at(beacon.sent_at, timing_) - in.take<Stamp>(age_bits);
    if (is_tuned) beacon.tuning = take_tuning(in, beacon.sent_at, Timetable::beacon_period(timing_));
    if (beacon.size > largest_plant_size || (beacon.tuning && !beacon.tuning->is_sound())) return std::nullopt;
    beacon.rank = in.take<Rank>(rank_bits);
    beacon.is_minority = in.take_flag();
    beacon.crystal = {in.take<std::uint16_t>(CrystalReading::phase_bits),
                      in.take<std::uint16_t>(CrystalReading::rate_bits),
                      in.take<std::uint8_t>(CrystalReading::doubt_bits)};
    if (in.take_flag()) {
        beacon.gateway = {in.take<RadioGroup>(group_bits), static_cast<std::uint8_t>(1 + in.take(radios_bits))};
        if (number(beacon.gateway->group) >= radio_groups) return std::nullopt;
    }
    if (in.take_flag()) beacon.answers = in.take<Challenge>(challenge_bits);
    if (is_long && in.take_flag()) beacon.notice.resize(SealedNotice::static_capacity);
    for (std::uint8_t& byte : beacon.notice) byte = in.take_byte();
    return beacon;
}

void JoinCodec::seal(const JoinFrame& contents, Frame& frame) const {
    frame.body.clear();
    BitWriter out(frame.body);
    const auto begin_joining = [&](bool is_parcel) {
        out.put(number(FrameKind::joining), frame_kind_bits);
        out.put_flag(is_parcel);
    };
    std::visit(Overloaded{[&](const Beacon& beacon) {
                              out.put_bytes(view(before_statement(beacon)));
                              out.put_bytes(view(beacon.statement));
                          },
                          [&](const Call& call) {
                              begin_joining(false);
                              out.put(number(call.challenge), challenge_bits);
                              out.put_flag(call.in_window);
                              out.put_flag(call.answer_on.has_value());
                              if (call.answer_on) out.put(*call.answer_on - lowest_channel, channel_bits);
                          },
                          [&](const Knock& /*knock*/) { begin_joining(false); },
                          [&](const ParcelFrame& carried) {
                              begin_joining(true);
                              out.put(carried.rank, rank_bits);
                              for (const Parcel& parcel : carried.parcels) put_parcel(out, parcel);
                          }},
               contents);
    out.finish();
    append_tag(frame);
}

std::optional<JoinFrame> JoinCodec::open(const Frame& frame) const {
    if (frame.body.size() <= tag_bytes) return std::nullopt;
    const ByteView body = view(frame.body).first(frame.body.size() - tag_bytes);
    if (ByteReader(view(frame.body).last(tag_bytes)).take_uint(tag_bytes) != tag(frame.source, frame.destination, body))
        return std::nullopt;
    BitReader in(body);
    const auto kind = in.take<FrameKind>(frame_kind_bits);
    std::optional<JoinFrame> contents;
    if (kind == FrameKind::beacon) {
        std::optional<Beacon> beacon = take_beacon(in);
        if (!beacon) return std::nullopt;
        if (!in.at_end() && body.size() > ClockStatement::static_capacity) {
            const ByteView statement = body.last(ClockStatement::static_capacity);
            beacon->statement.assign(statement.begin(), statement.end());
            for (std::size_t byte = 0; byte < statement.size(); ++byte) in.take_byte();
        }
        contents = *beacon;
    } else if (kind == FrameKind::joining && !in.take_flag()) {
        contents = in.at_end() ? JoinFrame(Knock{}) : take_call(in);
    } else if (kind == FrameKind::joining) {
        ParcelFrame carried{.rank = in.take<Rank>(rank_bits)};
        do {
            if (carried.parcels.size() == most_frame_parcels || !take_parcel(in, carried.parcels.emplace_back()))
                return std::nullopt;
        } while (!in.at_end());
        contents = carried;
    }
    return in.ok() && in.at_end() ? contents : std::nullopt;
}

AckBody JoinCodec::seal_ack(Address sender, const RelayState& state) const {
    AckBody body;
    BasicBitWriter out(body);
    out.put(state.rank, rank_bits);
    out.put(state.queued, queued_bits);
    out.put_flag(state.refuses);
    out.finish();
    // No frame goes to its own sender, so this tag is good for none.
    put_uint(body, tag(sender, sender, view(body)), ack_tag_bytes);
    return body;
}

std::optional<RelayState> JoinCodec::open_ack(Address sender, const AckBody& body) const {
    BitReader in(view(body));
    const RelayState state{in.take<Rank>(rank_bits), in.take<std::uint8_t>(queued_bits), in.take_flag()};
    return body == seal_ack(sender, state) ? std::optional(state) : std::nullopt;
}

}  // namespace punctual::mesh
