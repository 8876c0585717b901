#pragma once

#include <deque>

#include "punctual/controller/delivery/charge.hpp"
#include "punctual/controller/delivery/routes_down.hpp"
#include "punctual/controller/flow.hpp"

namespace punctual::control {

/// Sends a valve's commands and matches their receipts. Every command without a receipt is held against the budget,
/// so the window is kept exactly, at any rate of sending.
class ValveFlow final : public Flow {
public:
    ValveFlow(Surroundings& around, const FlowSpec& spec) : Flow(around, spec), charge_(around.config.instance) {}

    void send(CommandId id, const Payload& payload, Instant issued);
    void take_over() { insisting_ = !charge_.held(); }

    void on_arrival(Address gateway, const Arrival& receipt) override;
    void on_proof(const Proof& proof) override;
    void on_checkpoint(const wire::Checkpoint& checkpoint) override;
    void on_route(Address gateway, const wire::RouteDown& route) { routes_.on_route(around().now, gateway, route); }
    void on_claim(const std::string& controller, const wire::Claim& claim);

    /// Whether more is at risk than a successor would charge, so that a checkpoint can't wait for the next beat.
    [[nodiscard]] bool outran_checkpoint() const { return at_risk() > saved_unaccounted(); }
    /// Nothing unless this controller is in charge.
    [[nodiscard]] std::optional<wire::Claim> claim() const;
    [[nodiscard]] FlowStatus status() const override;

private:
    struct Sent {
        CommandId id{};
        Serial serial = 0;
        Payload payload;
        Instant issued;
        bool promised = false;
        std::optional<CommandOutcome> outcome;
        Duration delay{};  ///< An estimate: a receipt's age is rounded at every hop.
    };

    void settle(Lookout& lookout) override;
    bool follow_other(Lookout& lookout) override;
    void on_admitted() override;
    Cause first_trouble() override { return charge_.held() ? Cause::none : Cause::other_controller; }
    Cause unseen_trouble(Lookout& lookout) override;
    [[nodiscard]] bool overdue() const override;
    [[nodiscard]] int at_risk() const override;
    [[nodiscard]] int reserve(int budget) const override;
    [[nodiscard]] std::optional<Serial> checkpoint_serial() const override { return charge_.next_serial(); }
    [[nodiscard]] int unaccounted() const override;
    [[nodiscard]] std::string_view rival() const override;

    void review_charge(Lookout& lookout);
    void inherit(const wire::Checkpoint& checkpoint);
    std::optional<RoutesDown::Choice> review_route();
    void end(Sent& command, CommandOutcome outcome, std::string_view why);
    void report(const Sent& command, CommandOutcome outcome, std::string_view why);
    [[nodiscard]] bool in_doubt(const Sent& next) const;
    [[nodiscard]] Instant receipt_due(const Sent& command) const;

    Charge charge_;
    bool told_in_charge_ = false;
    bool insisting_ = false;
    RoutesDown routes_;
    std::uint8_t hops_up_ = UINT8_MAX;  ///< That its receipts take.
    std::deque<Sent> sent_;             ///< From the oldest that has not ended, by serial.
    /// The commands sent since the last confirmed one, and when the first and third of them were issued.
    Serial last_confirmed_ = 0;
    Instant last_confirmed_issued_ = long_ago;
    int unanswered_ = 0;
    Instant first_unanswered_;
    Instant third_unanswered_;
    std::optional<wire::Checkpoint> inherited_;
    std::string rival_name_;
    wire::Claim rival_claim_;
    Instant rival_heard_ = long_ago;
};

}  // namespace punctual::control
