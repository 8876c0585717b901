// Fills a store with what three of Marrowind's gateways hear in an alarm, up to about now, and prints how many rows.
//
//     fill_store FOLDER SECONDS
#include <fmt/core.h>

#include <array>

#include "punctual/core/random.hpp"
#include "punctual/gateway/batch_log.hpp"
#include "punctual/store/packer.hpp"

// Syncs would take most of the time, and nothing here need survive a power cut.
extern "C" int fsync(int /*file*/) { return 0; }      // NOLINT(readability-inconsistent-declaration-parameter-name)
extern "C" int fdatasync(int /*file*/) { return 0; }  // NOLINT(readability-inconsistent-declaration-parameter-name)

namespace punctual {
namespace {

constexpr std::size_t origins = 3;
constexpr Duration batch_period = 2ms;
/// Of each origin's sensors, those in the alarm send four fifths of its 2,000 readings a second.
constexpr std::uint32_t sensors = 430;
constexpr std::uint32_t alarmed = 83;
/// Marrowind's valves come first in its list.
constexpr std::uint32_t first_sensor = 180;

class FilledStore final : public Store {
public:
    explicit FilledStore(const std::string& folder) : writer_(folder), reader_(folder) {}

    StoreContents contents() override { return writer_.contents(); }
    std::vector<StoreEntry> read_now(const StoreRead& read) override { return reader_.read(read); }
    void read(const StoreRead& /*read*/) override {}
    void write(StoreWrite write) override {
        if (const auto error = packer_.write(writer_, write)) throw std::runtime_error(*error);
        packer_.prepare(reader_);
    }
    std::vector<PackedSegment> take_packed() override { return packer_.take_packed(); }

private:
    DiskWriter writer_;
    DiskReader reader_;
    Packer packer_{writer_.contents().notes};
};

std::uint64_t fill(const std::string& folder, Duration length) {
    FilledStore store(folder);
    GatewayCounters counters;
    Notes notes;
    BatchLog log(store, {}, counters, notes, [](auto&&...) {});
    const UtcTime start = std::chrono::floor<Duration>(std::chrono::system_clock::now()) - length;
    Random random(1);
    std::array<Serial, origins * sensors> serials{};
    std::uint64_t rows = 0;
    for (Duration time{}; time < length; time += batch_period) {
        for (std::size_t origin = 0; origin < origins; ++origin) {
            Buffer bytes;
            for (std::uint32_t count = 1 + random.below(7); count > 0; --count, ++rows) {
                const std::size_t sensor =
                    origin * sensors +
                    (random.chance(0.8) ? random.below(alarmed) : alarmed + random.below(sensors - alarmed));
                const auto value =
                    std::bit_cast<std::array<std::uint8_t, 4>>(static_cast<float>(100 * random.uniform()));
                const Buffer payload{value[3], value[2], value[1], value[0], 0};
                put_row(bytes, {.flow = static_cast<FlowId>(first_sensor + sensor),
                                .serial = serial_block + serials.at(sensor)++,
                                .before_end = random.between(0ms, 50ms),
                                .uncertainty = random.between(20ms, 80ms),
                                .payload = payload,
                                .label = {Meaning::bare_float}});
            }
            const BatchId id{{static_cast<Address>(origin), 1}, static_cast<std::uint64_t>(time / batch_period)};
            log.append({id, {start + time - 50ms, start + time}, bytes}, BatchLog::Source::peer);
        }
        const Instant now{time};
        if (time % 100ms == 0us) log.tick(now, start + time);
        for (log.flush(now); log.writing(); log.flush(now)) log.on_written(now, {});
    }
    return rows;
}

}  // namespace
}  // namespace punctual

int main(int count, char** words) try {
    if (count != 3) throw std::invalid_argument("usage: fill_store FOLDER SECONDS");
    fmt::print("{}\n", punctual::fill(words[1], punctual::from_seconds(std::stod(words[2]))));
} catch (const std::exception& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 2;
}
