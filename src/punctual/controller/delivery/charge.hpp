#pragma once

#include <optional>

#include "punctual/controller/lookout.hpp"
#include "punctual/controller/promise/terms.hpp"
#include "punctual/controller/standby/others.hpp"
#include "punctual/core/ids.hpp"

namespace punctual::control {

/// Whether this controller is in charge of one valve, and the serials of its commands.
///
/// A serial is a round, 16 random bits and a count. The first two are the term. A valve accepts only rising serials,
/// so the first command of a later term fences every earlier controller, whatever the controllers believe.
class Charge {
public:
    explicit Charge(std::uint64_t instance) : instance_(instance) {}

    /// Another controller says that it is in charge. Returns false if it is one that has been fenced.
    /// A claim that is `forfeit` fences earlier controllers, but keeps nobody from taking the valve.
    bool on_claim(Instant now, Serial next_serial, bool forfeit);
    /// A checkpoint shows that this serial was reached.
    void on_record(Instant now, Serial next_serial);
    /// The valve accepts no serial below this. If it has obeyed a term that this controller did not know of as it took
    /// charge, that takeover may have been the later one, and the charge ends.
    void on_valve(Instant now, Serial next_serial);

    /// Whether no other controller has been heard of for long enough, while this one was listening.
    /// One that has only begun to listen lets the others go first, for longer on a `long_wire`.
    bool vacant(Lookout& lookout, Instant listening_since, const Others& others, Duration long_wire = 0us) const;
    /// Starts a round, unless this controller was the last in charge and let go by itself. There are only a million
    /// rounds, which an application that opens the valve for each command would use up in weeks.
    void take();
    void release();

    [[nodiscard]] bool held() const { return next_.has_value(); }
    /// It is held, but the valve is not known to have obeyed a command of this term.
    [[nodiscard]] bool untried() const;
    [[nodiscard]] std::optional<Serial> next_serial() const { return next_; }
    /// Only while it is held.
    Serial use_serial();
    /// How many commands are known to have followed a serial in its term.
    [[nodiscard]] std::int64_t sent_since(Serial serial) const;

private:
    std::uint64_t instance_;
    std::optional<Serial> next_;
    std::optional<Serial> released_at_;
    Serial highest_ = 0;
    Serial valve_ = 0;
    Serial claimed_term_ = 0;
    Serial outbid_term_ = 0;  ///< The highest that was known as this controller began its own.
    Instant rival_until_ = long_ago;
};

}  // namespace punctual::control
