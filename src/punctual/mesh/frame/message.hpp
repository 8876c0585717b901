#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "punctual/core/bytes.hpp"
#include "punctual/core/crypto.hpp"
#include "punctual/core/flow.hpp"

namespace punctual::mesh {

enum class Kind : std::uint8_t {
    reading,
    vital_reading,  ///< Doubles as its device's proof of life, so it goes on as `late_reading` when it expires.
    spare_reading,  ///< Of a flow that has been given up: carried only when there is room.
    late_reading,
    proof,
    receipt,
    command,
    spare_command,
};

/// How long a late reading goes on after its deadline.
inline constexpr Duration late_life = 1s;
/// How long proofs and receipts live.
inline constexpr Duration notice_life = 1500ms;

/// The probabilities that relays can tell apart. A flow's q is rounded up to the next.
inline constexpr std::array<double, 4> q_classes{0.9, 0.95, 0.99, 0.999};
inline constexpr std::uint8_t lowest_priority = 3;

/// How firmly a flow holds its room against others of its priority. The values below `single` are the places of control
/// loops. See forward/rank.hpp.
enum class Tenure : std::uint8_t {
    single = 14,     ///< It is in no loop.
    newcomer,        ///< It has not been carried in earnest for long enough to have been admitted.
    heavy_newcomer,  ///< And it takes so much air that a few such could overload a path.
};

/// Of a flow that is no newcomer.
constexpr Tenure tenure_of(const FlowSpec& flow) {
    return flow.loop == 0 ? Tenure::single : static_cast<Tenure>((flow.loop - 1) % static_cast<int>(Tenure::single));
}

/// A brief reading has only its serial's place in a run of this many. A gateway reads the rest off its tag.
inline constexpr Serial serial_page = 16;
/// It looks no further back than this from the latest serial that it knows.
inline constexpr Serial most_overtakers = 12;
/// A merged tag leaves it one guess, and so only the rest of the page to look ahead.
inline constexpr Serial most_merged_ahead = serial_page - most_overtakers - 1;

/// With less time than this, a message can't afford the lag of clocks that have been left alone.
inline constexpr Duration hurry_time = 250ms;

/// Of a flow. Unless it is `any`, a brief reading's time left goes in 8 or 9 bits of `brief_time_unit`, and a proof
/// speaks for readings that will be in a hurry.
enum class Life : std::uint8_t { any, to_128_ms, to_256_ms };
inline constexpr Duration brief_time_unit = 500us;

/// Most commands set out with no more life than this. From that, a valve can tell those older than its own start.
inline constexpr Duration short_life = 1s;

/// See occasions.hpp.
enum class Occasion : std::uint32_t {};

/// A message as it travels from hop to hop.
struct Message {
    Kind kind = Kind::reading;
    std::uint8_t priority = 0;
    Tenure tenure = Tenure::single;
    std::uint8_t q_class = 0;
    Life life = Life::any;
    bool long_lived = false;  ///< A command that may have set out with over `short_life`.
    bool unvouched = false;  ///< A command with its whole serial, whose controller is `cut_off`. Only its seal says so.
    bool whole_serial = false;  ///< A command whose valve may not know the serial's block.
    bool bundled = false;       ///< A receipt for several commands: see receipts.hpp.
    bool urgent = false;        ///< No hop waits for company for it, or for a command's receipt.
    bool extra = false;         ///< A proof that no lease needs, and that therefore has its flow's rank.
    bool brief = false;         ///< A reading with little of its serial.
    bool probe = false;         ///< A `Kind::reading` that holds a `PathProbe`, and uses up no serial.
    bool merged = false;        ///< In this frame, its tag is only part of the frame's `merged_tag`.
    bool clipped = false;       ///< While it is `merged`, it goes as a brief one. Only the node that sends it knows.
    bool on_trial = false;      ///< A command of a valve that is not admitted. Only its gateway knows.
    bool unanswered = false;    ///< A command of a valve that has stopped sending receipts. Likewise.
    /// A node on its way has found its own hop bad. Any relay may say so, since no promise can be gained by it.
    std::optional<Address> weak_hop;
    FlowId flow{};
    Tag tag = 0;
    Occasion occasion{};   ///< Of a proof or command. Only its two ends know.
    Serial serial = 0;     ///< Past the first hop, only the bits below `serial_span()`, unless `whole_serial`.
    Instant expires;       ///< Never later than the true deadline.
    PayloadBytes payload;  ///< Enciphered together with the tag: see message_key.hpp.

    [[nodiscard]] bool goes_down() const { return kind == Kind::command || kind == Kind::spare_command; }
    [[nodiscard]] bool is_spare() const { return kind == Kind::spare_reading || kind == Kind::spare_command; }
    [[nodiscard]] bool is_reading() const { return kind <= Kind::late_reading; }
    [[nodiscard]] bool may_be_brief() const { return kind == Kind::reading || kind == Kind::spare_reading; }
    [[nodiscard]] bool may_merge() const { return !goes_down() && !is_spare() && kind != Kind::late_reading && !probe; }
    [[nodiscard]] Serial serial_span() const { return brief ? serial_page : serial_block; }
    /// A proof or a bundle of receipts, which nobody needs for some hundreds of milliseconds.
    [[nodiscard]] bool is_patient() const { return kind == Kind::proof || bundled; }
    /// Whether a promise rests on its arriving within its flow's D.
    [[nodiscard]] bool has_deadline() const { return kind <= Kind::vital_reading || kind == Kind::command; }
    /// Whether the clocks on its way must be kept close: for its own sake, or for the readings that will follow it.
    [[nodiscard]] bool needs_close_clocks(Instant now) const {
        return kind == Kind::proof ? life != Life::any : has_deadline() && expires - now < hurry_time;
    }
};

/// The time that a message of this kind has when it sets out.
Duration life_of(Kind kind, const FlowSpec& flow);

}  // namespace punctual::mesh
