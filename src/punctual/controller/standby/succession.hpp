#pragma once

#include "punctual/controller/standby/accounts.hpp"
#include "punctual/controller/surroundings.hpp"

namespace punctual::control {

/// What is spent of a sensor's budget, by this controller and by those that it succeeds.
///
/// Every controller that has the flow open is handed every reading. One that opens it holds all the misses in the
/// checkpoints, and the further misses that their writers may have had. One that has promised since then holds
/// another's only once it succeeds it.
class Succession {
public:
    Succession(const Surroundings& around, const FlowSpec& spec)
        : around_(around), spec_(spec), missed_(around.roster.hardware(spec.device)) {}

    /// Takes a checkpoint. Returns false if it has had a later one. An `idle` flow is closed, and awaits no reading.
    bool on_checkpoint(SavedBudget saved, Serial place, bool idle);
    /// This controller has settled every reading below `next`, and no later one was sent before `sent_after`. Unless
    /// it was `watching`, some were sent before it opened the flow.
    void on_settled(Serial next, Instant sent_after, bool watching);
    /// It was not handed up to this many of the readings from `from` and before `until`, promised or not.
    void on_lost(Serial from, Serial until, std::int64_t readings);
    /// It has missed these promised readings, all of them below the serial `sent_by`.
    void on_missed(MissedReadings::Run run, Serial sent_by);
    /// Takes a proof, whose readings are all `settled` or not.
    void on_proof(const Proof& proof, bool settled);
    void on_replaced();
    /// A stored row shows that this reading was sent no sooner than this date.
    void on_stored(Serial serial, UtcTime sent_after);
    /// That controller had exited by this date, which its account does not say.
    void on_exit_dated(std::uint64_t controller, UtcTime latest);
    /// The exposures that still cost misses, and that stored rows could narrow.
    [[nodiscard]] std::vector<Exposure> dated_exposures();

    /// What a call of `settle` has changed.
    struct Change {
        bool to_save = false;
        std::int64_t given_back = 0;  ///< Of this controller's own misses.
    };
    /// Call it after every event, and say whether this controller has promised the flow since it last opened it.
    Change settle(bool has_promised);

    [[nodiscard]] int spent() const { return missed_.count() + further_; }
    /// The part of `spent` that nothing has shown to have happened.
    [[nodiscard]] int assumed() const { return missed_.assumed(record_) + further_; }
    /// The part of that which stands for the escrows of other controllers.
    [[nodiscard]] int further() const { return further_; }
    [[nodiscard]] const MissedReadings& missed() const { return missed_; }
    [[nodiscard]] SendingRecord& record() { return record_; }
    [[nodiscard]] const SendingRecord& record() const { return record_; }

    /// Adds the misses and the others' accounts. Returns a place after that of every checkpoint so far, whatever the
    /// sensor's serials have done, since a gateway keeps the highest.
    Serial complete(SavedBudget& saving, bool promises);

private:
    struct Gap {
        Serial from = 0;
        Serial until = 0;
        std::int64_t readings = 0;
        Instant found;
    };

    /// Whether this controller was being handed the readings while the account's writer still ran. Then the further
    /// misses that concern it are among its own gaps.
    [[nodiscard]] bool watched(const Account& account) const;
    [[nodiscard]] bool succeeds(std::uint64_t writer) const;
    /// When another controller's exposure was over at the latest. Never, if that is not known.
    [[nodiscard]] Instant end_of(const Exposure& exposure) const;
    /// Lowers the further misses of the writers that are gone to what the evidence allows. Returns true if any fell.
    bool settle_accounts();
    [[nodiscard]] bool may_have_left_open(const Account& account, const Gap& gap) const;
    /// Assumes that a writer which it watched had promised the readings of each gap that it did not outlive.
    void charge_gaps(const Account& account, int further);
    /// The writer has outlived the gaps before that serial after all, so its own count takes the place of theirs.
    void uncharge_gaps(std::uint64_t writer, Serial counted_to);
    /// Those gaps are filed under a name of their own, since either controller may have a run that begins there.
    [[nodiscard]] std::uint64_t on_behalf_of(std::uint64_t writer) const {
        return writer + around_.config.instance * 31;
    }
    /// The most further misses of the writers that it did not watch.
    [[nodiscard]] int further_misses();

    const Surroundings& around_;
    const FlowSpec& spec_;
    MissedReadings missed_;
    SendingRecord record_;
    Accounts accounts_{Direction::up};
    int further_ = 0;
    Serial place_ = 0;
    std::optional<Serial> next_;
    Serial watching_from_ = 0;  ///< Since the flow was last opened.
    Instant watching_since_ = never;
    std::vector<Gap> gaps_;     ///< Oldest first.
    Instant gaps_due_ = never;  ///< When it can tell whether the others have outlived the last.
    /// The writers that are known to be gone had ended their promises by then, and no news has followed yet.
    Instant promises_ended_ = never;
    Instant took_over_ = long_ago;  ///< The last takeover that `settle` has seen.
    /// When it had settled all that was sent before its last takeover, if that is no earlier than the takeover.
    Instant caught_up_ = long_ago;
    Serial caught_up_to_ = 0;  ///< The `next_` of that moment.
    std::uint64_t others_version_ = 0;
    bool may_turn_out_watched_ = false;  ///< A writer whose further misses it holds may still be running.
    bool to_save_ = false;
    bool changed_ = false;  ///< Since `settle`.
};

}  // namespace punctual::control
