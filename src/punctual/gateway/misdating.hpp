#pragma once

#include <optional>

#include "punctual/gateway/stored_format.hpp"

namespace punctual {

/// How wrongly rows are known to have been dated, here or at any peer. A doubt or a loss is a span of the gateways'
/// time, and the rows that it concerns may be dated that far outside it.
class Misdating {
public:
    /// Reads its note from `found`, and puts its changes into `changes`, which must outlive this object.
    Misdating(const Notes& found, Notes& changes);

    /// Notes a step of the plant's time of day.
    void tick(Instant now, UtcTime utc, std::optional<Duration> error);
    /// Notes how far a live batch of a controller's rows is ahead of that time.
    void on_controllers_rows(const wire::TimeSpan& times);
    void add(const wire::Misdated& news);

    [[nodiscard]] const wire::Misdated& known() const { return known_; }
    /// The span of the gateways' time in which rows that are dated in `asked` may have been stored.
    [[nodiscard]] wire::TimeSpan stored_in(const wire::TimeSpan& asked, wire::RowKind kind) const;

private:
    struct Tick {
        Instant at;
        UtcTime utc;
        Duration error;
    };

    Notes& changes_;
    wire::Misdated known_;
    std::optional<Tick> last_;
};

}  // namespace punctual
