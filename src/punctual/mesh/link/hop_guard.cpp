#include "punctual/mesh/link/hop_guard.hpp"

#include <algorithm>
#include <utility>

#include "punctual/core/check.hpp"
#include "punctual/core/random.hpp"
#include "punctual/mesh/frame/frame_kind.hpp"

namespace punctual::mesh {
namespace {

/// Deadlines count from the instant at which a frame's clock last stepped, so its coarse steps cost them nothing.
constexpr Duration frame_clock_unit = 4ms;
constexpr std::int64_t frame_clock_steps = 1 << frame_clock_bits;
/// A radio may date a frame too early, which makes the sender's bound look ahead.
constexpr std::int64_t most_steps_ahead = 8;
constexpr Duration acceptance_span = frame_clock_steps * frame_clock_unit;
/// The rest of the span is for the wait between sealing and sending.
constexpr Duration most_doubt = acceptance_span / 2;

constexpr Duration statement_unit = 16us;
constexpr std::size_t statement_clock_bytes = ClockStatement::static_capacity - tag_bytes;
/// Starts are spread over 9,000 years, and leave a statement room for as many more, and for any host's own instants.
constexpr Duration origin_span = statement_unit * (std::int64_t{1} << (byte_bits * statement_clock_bytes - 2));

constexpr std::size_t ack_tag_bytes = long_ack_bytes - ack_news_bytes;

/// A sender that has been silent for so long has probably moved to another plan, and gives up its place.
constexpr Duration sender_memory = 10min;

enum class Purpose : std::uint8_t { frame, statement, ack, mark, poll };

/// What a tag covers: the bytes on the air, and what both ends know without them.
class Covered {
public:
    Covered(Purpose purpose, Address sender, std::int64_t clock, ByteView bytes) {
        add(air_version, 1).add(number(purpose), 1).add(number(sender), 2).add(static_cast<std::uint64_t>(clock), 8);
        bytes_.insert(bytes_.end(), bytes.begin(), bytes.end());
    }
    Covered& add(std::uint64_t value, std::size_t width) {
        put_uint(bytes_, value, width);
        return *this;
    }
    [[nodiscard]] ByteView bytes() const { return view(bytes_); }

private:
    Bytes<max_body_bytes + 16> bytes_;
};

Covered cover_frame(const Frame& frame, ByteView body, Address receiver, std::int64_t step) {
    return Covered(Purpose::frame, frame.source, step, body).add(number(receiver), 2).add(frame.sequence, 1);
}

Covered cover_poll(const Poll& poll, Address gateway, Address child, std::int64_t turn) {
    return Covered(Purpose::poll, gateway, turn, {})
        .add(number(child), 2)
        .add(poll.answer_bytes, 1)
        .add(number(poll.form), 1);
}

/// A frame's sequence is its number times this. Otherwise two senders with one pace and one slot, once their numbers
/// had met, would take each other's bare acknowledgements frame after frame.
std::uint8_t stride_of(Address sender) { return static_cast<std::uint8_t>(2 * number(sender) + 1); }

std::uint8_t number_of(const Frame& frame) {
    // An odd number is its own inverse in 3 bits, and each of Newton's steps doubles those.
    const unsigned stride = stride_of(frame.source);
    unsigned inverse = stride;
    for (int step = 0; step < 2; ++step) inverse *= 2 - stride * inverse;
    return static_cast<std::uint8_t>(frame.sequence * inverse);
}

}  // namespace

HopGuard::Origin HopGuard::draw_origin(std::uint64_t random_seed) {
    return origin_span + Duration(Random(~random_seed).bits() % origin_span.count());
}

HopGuard::HopGuard(Address self, Origin origin, double clock_ppm)
    : self_(self), origin_(origin), most_drift_(2.01e-6 * clock_ppm) {}

void HopGuard::use_keys(const Key& sending, const std::optional<Key>& other) {
    keys_.assign(1, CmacKey(sending));
    if (other && *other != sending) keys_.emplace_back(*other);
    key_marks_.clear();
    for (const CmacKey& key : keys_) key_marks_.push_back(key.tag(Covered(Purpose::mark, broadcast, 0, {}).bytes()));
}

void HopGuard::forget_keys() {
    keys_.clear();
    key_marks_.clear();
}

void HopGuard::set_receivers(std::span<const Address> receivers) {
    std::erase_if(receivers_, [&](const Receiver& old) { return std::ranges::count(receivers, old.address) == 0; });
    for (const Address address : receivers) {
        if (find(address) != nullptr) continue;
        // A bare acknowledgement has only the number, so links that run side by side should not share theirs.
        const auto first = static_cast<std::uint8_t>(Random(origin_.count(), number(address)).bits());
        receivers_.insert(std::ranges::lower_bound(receivers_, address, {}, &Receiver::address),
                          {.address = address, .number = first});
    }
}

HopGuard::Saved HopGuard::save() const {
    Saved saved{origin_.count()};
    for (const Receiver& receiver : receivers_) {
        if (receiver.stated) saved.clocks.push_back({receiver.address, receiver.stated->count(), receiver.heard_at});
    }
    return saved;
}

void HopGuard::resume(const Saved& saved) {
    origin_ = Duration(saved.origin);
    receivers_.clear();
    for (const Saved::Clock& clock : saved.clocks)
        receivers_.push_back({clock.address, Duration(clock.stated), clock.heard_at});
    std::ranges::sort(receivers_, {}, &Receiver::address);
}

const HopGuard::Receiver* HopGuard::find(Address neighbour) const {
    const auto place = std::ranges::lower_bound(receivers_, neighbour, {}, &Receiver::address);
    return place != receivers_.end() && place->address == neighbour ? &*place : nullptr;
}

HopGuard::Receiver* HopGuard::find(Address neighbour) {
    const Receiver* found = std::as_const(*this).find(neighbour);
    return found != nullptr ? &receivers_[found - receivers_.data()] : nullptr;
}

bool HopGuard::has_tag(ByteView covered, ByteView tag) const {
    const std::uint64_t given = ByteReader(tag).take_uint(tag.size());
    return std::ranges::any_of(
        keys_, [&](const CmacKey& key) { return low_bits(key.tag(covered), byte_bits * tag.size()) == given; });
}

ClockStatement HopGuard::state_clock(ByteView context, Instant first_bit) const {
    ClockStatement statement;
    if (!has_key()) return statement;
    const std::int64_t clock = life_clock(first_bit) / statement_unit;
    put_uint(statement, static_cast<std::uint64_t>(clock), statement_clock_bytes);
    put_uint(statement, keys_.front().tag(Covered(Purpose::statement, self_, clock, context).bytes()), tag_bytes);
    return statement;
}

bool HopGuard::take_clock(Address sender, ByteView context, ByteView statement, Instant first_bit) {
    if (statement.size() != ClockStatement::static_capacity) return false;
    const auto clock = static_cast<std::int64_t>(ByteReader(statement).take_uint(statement_clock_bytes));
    if (!has_tag(Covered(Purpose::statement, sender, clock, context).bytes(), statement.last(tag_bytes))) return false;
    if (Receiver* receiver = find(sender)) {
        receiver->stated = clock * statement_unit;
        receiver->heard_at = first_bit;
    }
    return true;
}

void HopGuard::forget_clock(Address neighbour) {
    if (Receiver* receiver = find(neighbour)) receiver->stated.reset();
}

Duration HopGuard::drift_since(const Receiver& receiver, Instant now) const {
    // Each clock was read to the microsecond, and `scaled` rounds down.
    return scaled(abs(now - receiver.heard_at), most_drift_) + 3us;
}

Duration HopGuard::least_clock(const Receiver& receiver, Instant now) const {
    return receiver.stated.value() + (now - receiver.heard_at) - drift_since(receiver, now);
}

std::optional<Duration> HopGuard::clock_doubt(Instant now, Address neighbour) const {
    const Receiver* receiver = find(neighbour);
    if (receiver == nullptr || !receiver->stated) return std::nullopt;
    // The bound allows for the worst drift one way, and the crystals may drift as much the other way.
    const Duration doubt = 2 * drift_since(*receiver, now);
    return doubt <= most_doubt ? std::optional(doubt) : std::nullopt;
}

void HopGuard::seal(Instant now, Address neighbour, const DataFrame& data, Frame& frame) {
    Receiver* receiver = find(neighbour);
    check(has_key() && receiver != nullptr, "a data frame goes to a planned neighbour");
    receiver->numbered = !data.only_asks_clock();
    const Duration clock = receiver->numbered ? least_clock(*receiver, now) : Duration{};
    const std::int64_t step = clock / frame_clock_unit;
    frame.source = self_;
    frame.sequence = static_cast<std::uint8_t>(receiver->number * stride_of(self_));
    frame.body.clear();
    encode({receiver->first, static_cast<std::uint8_t>(step % frame_clock_steps)}, data, now - clock % frame_clock_unit,
           frame.body);
    put_uint(frame.body, keys_.front().tag(cover_frame(frame, view(frame.body), neighbour, step).bytes()), tag_bytes);
}

std::optional<std::uint8_t> HopGuard::on_acknowledged(Address neighbour) {
    Receiver* receiver = find(neighbour);
    if (receiver == nullptr || !std::exchange(receiver->numbered, false)) return std::nullopt;
    receiver->first = false;
    return receiver->number++;
}

std::optional<HopGuard::Opened> HopGuard::open(const Reception& reception, DataFrame& data) {
    const Frame& frame = reception.frame;
    if (frame.body.size() <= tag_bytes) return std::nullopt;
    const ByteView body = view(frame.body).first(frame.body.size() - tag_bytes);
    HopHeader header;
    if (!decode(body, reception.started_at, header, data)) return std::nullopt;
    const std::int64_t latest = life_clock(reception.started_at) / frame_clock_unit + most_steps_ahead;
    const std::int64_t step = data.only_asks_clock() ? 0 : latest - (latest - header.clock) % frame_clock_steps;
    if (!has_tag(cover_frame(frame, body, self_, step).bytes(), view(frame.body).last(tag_bytes))) return std::nullopt;
    if (data.only_asks_clock()) return Opened{};
    std::optional<Opened> opened = follow(reception, header.first);
    if (!opened) return std::nullopt;
    // Should the sender's crystal be worse than its data sheet, a message still gains no time after the first bit.
    const Duration age = std::max(life_clock(reception.started_at) - step * frame_clock_unit, 0us);
    for (Message& message : data.list.messages) message.expires -= age;
    opened->lag = std::max(age - frame_clock_unit, 0us);
    return opened;
}

std::optional<HopGuard::Opened> HopGuard::follow(const Reception& reception, bool first) {
    const Sender heard{reception.frame.source, number_of(reception.frame), reception.started_at};
    const auto place = std::ranges::lower_bound(senders_, heard.address, {}, &Sender::address);
    if (place == senders_.end() || place->address != heard.address) {
        senders_.insert(place, heard);
        std::erase_if(senders_, [&](const Sender& old) { return heard.accepted_at - old.accepted_at > sender_memory; });
        return Opened{.number = heard.number};
    }
    // The same number again is a retry after a lost acknowledgement, and may hold other messages.
    const int step = first ? 0 : static_cast<std::int8_t>(heard.number - place->number);
    if (step < 0 && heard.accepted_at - place->accepted_at <= acceptance_span) return std::nullopt;
    const bool is_repeat = std::exchange(*place, heard).number == heard.number;
    return Opened{.lost_before = std::max(step - 1, 0), .number = heard.number, .is_repeat = is_repeat};
}

Tag HopGuard::poll_tag(const Poll& poll, Address child, std::int64_t turn) const {
    check(has_key(), "a poll has a key");
    return keys_.front().tag(cover_poll(poll, self_, child, turn).bytes());
}

bool HopGuard::is_polled_by(const Poll& poll, Address gateway, std::int64_t turn) const {
    const Covered covered = cover_poll(poll, gateway, self_, turn);
    return std::ranges::any_of(keys_, [&](const CmacKey& key) { return key.tag(covered.bytes()) == poll.tag; });
}

AckBody HopGuard::seal_ack(Instant now, const AckNews& news) const {
    check(has_key() && !news.empty(), "a long acknowledgement has news and a key");
    AckBody body(news.begin(), news.end());
    const Covered covered(Purpose::ack, self_, life_clock(now) / ack_life, view(news));
    put_uint(body, keys_.front().tag(covered.bytes()), ack_tag_bytes);
    return body;
}

std::optional<AckNews> HopGuard::open_ack(Instant now, Address neighbour, const AckBody& body) const {
    const std::optional<Duration> doubt = clock_doubt(now, neighbour);
    if (!doubt || body.size() <= ack_tag_bytes) return std::nullopt;
    const ByteView news = view(body).first(body.size() - ack_tag_bytes);
    const Duration least = least_clock(*find(neighbour), now);
    // A statement may also have been dated late, by as much as a frame may be dated early.
    const Duration most = least + *doubt + most_steps_ahead * frame_clock_unit;
    for (std::int64_t period = most / ack_life; period >= least / ack_life - 1; --period) {
        if (has_tag(Covered(Purpose::ack, neighbour, period, news).bytes(), view(body).last(ack_tag_bytes)))
            return AckNews(news.begin(), news.end());
    }
    return std::nullopt;
}

}  // namespace punctual::mesh
