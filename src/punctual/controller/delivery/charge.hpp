#pragma once

#include <optional>

#include "punctual/controller/lookout.hpp"
#include "punctual/controller/promise/terms.hpp"
#include "punctual/controller/standby/others.hpp"
#include "punctual/core/term.hpp"

namespace punctual::control {

/// Whether this controller is in charge of one valve, and the serials of its commands.
///
/// A takeover enters the round after the one that the valve is known to have reached. So whoever the valve has obeyed
/// in an earlier round, it obeyed before this takeover, and it obeys only one controller in this round. Ranks order
/// the takeovers that know of each other until then. See journal/fencing.md.
class Charge {
public:
    explicit Charge(std::uint64_t instance) : instance_(instance) {}

    /// Another controller says that it is in charge. Returns false if it is one that has been fenced.
    /// A claim that is `forfeit` fences earlier controllers, but keeps nobody from taking the valve.
    bool on_claim(Instant now, Serial next_serial, bool forfeit);
    /// A checkpoint shows that this serial was reached.
    void on_record(Instant now, Serial next_serial);
    /// The valve said, so long `ago`, that it accepts no serial below this.
    void on_valve(Instant now, Serial next_serial, Duration ago = 0us);
    /// It has said so to a gateway, at some earlier time.
    void on_fence(Instant now, Serial next_serial);
    /// The valve may have restarted and forgotten a later controller. The charge ends unless none can have come.
    void on_restart(bool may_have_successor);

    /// Whether no other controller has been heard of for long enough, while this one was listening.
    /// One that has only begun to listen lets the others go first, for longer on a `long_wire`.
    bool vacant(Lookout& lookout, Instant listening_since, const Others& others, Duration long_wire = 0us) const;
    /// Starts a term, unless this controller was the last in charge and let go by itself. There are only a million
    /// rounds, which an application that opens the valve for each command would use up in weeks. Without a majority it
    /// starts one all the same, since another controller may have taken the valve unheard.
    void take(bool has_majority = true);
    void release();

    [[nodiscard]] bool held() const { return next_.has_value(); }
    /// The valve is known to have obeyed this charge, and not known to have restarted since.
    [[nodiscard]] bool obeyed() const { return next_ && valve_ > first_; }
    [[nodiscard]] std::optional<Serial> next_serial() const { return next_; }
    /// Only while it is held.
    Serial use_serial();
    /// How many commands are known to have followed a serial in its term.
    [[nodiscard]] std::int64_t sent_since(Serial serial) const;

private:
    /// Whether this is a term that the valve will never obey, since it has obeyed this controller in the same round.
    [[nodiscard]] bool has_beaten(Instant now, Serial serial) const;
    void begin_term();

    std::uint64_t instance_;
    std::optional<Serial> next_;
    std::optional<Serial> released_at_;
    Serial highest_ = 0;
    Serial first_ = 0;  ///< Of the commands since the takeover, or since the valve's restart.
    Serial valve_ = 0;
    Instant shown_at_ = long_ago;  ///< When the valve last showed the term of `valve_`.
    bool has_heard_valve_ = false;
    Serial claimed_term_ = 0;
    Serial outbid_term_ = 0;  ///< The highest that was known as this controller began its own.
    Instant rival_until_ = long_ago;
};

}  // namespace punctual::control
