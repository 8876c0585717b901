#pragma once

#include <optional>

#include "punctual/controller/lookout.hpp"
#include "punctual/controller/promise/terms.hpp"
#include "punctual/controller/status.hpp"
#include "punctual/core/evidence.hpp"

namespace punctual::control {

Cause cause_of(Verdict verdict);

/// Whether this cause is only the mesh's forecast that the flow will miss.
inline bool is_forecast(Cause cause) { return cause == Cause::path_too_slow || cause == Cause::busy_relay; }

/// The mesh's latest verdict and bound for a flow's path.
class PathNews {
public:
    /// News may come out of order; `at` is when it held.
    void on_report(Instant at, const PathReport& report);
    void on_verdict(Instant at, Cause cause);
    /// Commands go through this gateway, if any has a way.
    void set_gateway(std::optional<Address> gateway) { gateway_ = gateway; }
    /// A message says only whether the flow fitted.
    void on_message(Instant at, bool fits);
    /// A bad verdict is repeated every second, so it lapses if the device is heard for longer without it.
    void on_sign_of_life(Instant at);

    /// Keeps the score of forecasts against the flow's messages.
    void on_time(double q, bool admitted);
    void missed(std::int64_t count);
    /// Whether 1 / (1 - q) messages have been on time in spite of forecasts, in whatever spells those held.
    [[nodiscard]] bool refuted() const { return credit_ >= 1; }
    /// Whether the bound is now much higher than when the flow's messages refuted it.
    [[nodiscard]] bool has_leapt() const;
    /// The forecast has to be refuted anew.
    void believe() { credit_ = 0; }

    /// An admitted flow is given a moment for the verdict to change back, as it often does when a load begins.
    /// While a gateway is `failing_over`, verdicts on links concern paths that have not been in use.
    Cause trouble(Lookout& lookout, Direction direction, bool admitted, bool failing_over) const;
    [[nodiscard]] std::optional<Address> gateway() const { return gateway_; }
    [[nodiscard]] bool weak() const { return cause_ == Cause::weak_link; }
    [[nodiscard]] bool shed() const { return cause_ == Cause::shed; }
    [[nodiscard]] const std::optional<PathReport>& report() const { return report_; }

private:
    std::optional<PathReport> report_;
    std::optional<Address> gateway_;
    Instant report_at_ = long_ago;
    Cause cause_ = Cause::none;
    Instant verdict_at_ = long_ago;
    Instant unfit_since_;
    double credit_ = 0;
    Duration refuted_bound_{};  ///< The highest bound that the flow's messages have refuted.
};

}  // namespace punctual::control
