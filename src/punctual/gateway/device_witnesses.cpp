#include "punctual/gateway/device_witnesses.hpp"

namespace punctual {
namespace {

constexpr std::size_t most_sensors = 3;
constexpr std::size_t date_bytes = 4;
constexpr std::size_t start_bytes = 3;
constexpr std::size_t progress_bytes = 5;

Key key_for_keepsakes(const Key& plant_key) {
    constexpr std::array<std::uint8_t, 8> purpose{'k', 'e', 'e', 'p', 's', 'a', 'k', 'e'};
    return CmacKey(plant_key).digest(purpose);
}

void put_mark(Keepsake& out, const wire::StoreMark& mark) {
    put_uint(out, number(mark.store), sizeof(mark.store));
    put_uint(out, mark.start, start_bytes);
    put_uint(out, mark.progress, progress_bytes);
    put_uint(out, mark.life, sizeof(mark.life));
    put_uint(out, number(mark.address), sizeof(mark.address));
}

wire::StoreMark take_mark(ByteReader& in) {
    return {StoreId{in.take_uint(sizeof(StoreId))}, in.take_uint(start_bytes), in.take_uint(progress_bytes),
            in.take_uint(sizeof(std::uint64_t)), static_cast<Address>(in.take_uint(sizeof(Address)))};
}

}  // namespace

DeviceWitnesses::DeviceWitnesses(Instant now, const GatewayConfig& config, StoreTracker& stores, Ring& ring,
                                 MeshSide& mesh)
    : period_(config.keepsake_period),
      key_(key_for_keepsakes(config.plant_key)),
      stores_(stores),
      ring_(ring),
      mesh_(mesh),
      due_(now + period_) {}

void DeviceWitnesses::on_report(const FlowSpec& flow) {
    if (flow.direction == Direction::up) sensors_[flow.device] = flow.id;
    // The same ones each time, since a device never stops repeating its keepsake.
    if (sensors_.size() > most_sensors) sensors_.erase(std::prev(sensors_.end()));
}

void DeviceWitnesses::tick(Instant now, UtcTime date) {
    if (now < due_) return;
    const std::optional<wire::StoreMark> own = stores_.mark();
    const std::vector<wire::StoreMark> peers = stores_.peers_marks(now);
    if (!own || peers.empty()) return;
    due_ = now + period_;
    Keepsake keepsake;
    put_uint(keepsake, static_cast<std::uint64_t>(date.time_since_epoch() / 1s), date_bytes);
    put_mark(keepsake, *own);
    put_mark(keepsake, peers.front());
    put_uint(keepsake, key_.tag(keepsake), tag_bytes);
    for (const auto& [device, flow] : std::exchange(sensors_, {})) mesh_.entrust(flow, keepsake);
}

void DeviceWitnesses::on_keepsake(Instant now, ByteView keepsake) {
    if (keepsake.size() != keepsake_bytes) return;
    ByteReader in(keepsake);
    const UtcTime date{std::chrono::seconds(in.take_uint(date_bytes))};
    const wire::StoresSeen seen{{{take_mark(in), date}, {take_mark(in), date}}};
    if (in.take_uint(tag_bytes) != key_.tag(keepsake.first(keepsake_bytes - tag_bytes))) return;
    stores_.on_marks(now, {}, seen);
    for (const wire::DatedMark& dated : seen.marks) ring_.send(dated.mark.address, seen);
}

}  // namespace punctual
