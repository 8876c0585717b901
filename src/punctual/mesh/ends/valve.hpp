#pragma once

#include "punctual/core/fading_rate.hpp"
#include "punctual/core/term.hpp"
#include "punctual/mesh/device.hpp"
#include "punctual/mesh/ends/fail_safe_log.hpp"
#include "punctual/mesh/ends/guess_ration.hpp"
#include "punctual/mesh/ends/key_doubt.hpp"
#include "punctual/mesh/ends/source.hpp"
#include "punctual/mesh/frame/receipts.hpp"

namespace punctual::mesh {

/// Where one flow's commands leave the mesh, and their last guard. It hands over a command only if its tag is right,
/// its deadline has not passed, and its serial is above every earlier one. That fences each controller that has been
/// replaced. The flash keeps the fence through a restart, after which a controller goes on only with a majority of the
/// gateways.
class Valve {
public:
    Valve(Instant now, const FlowSpec& flow, Instant device_started, const EndContext& context,
          DeviceListener& listener, const FreshClock& clock);

    /// Also opens it again.
    void change(Instant now, const FlowSpec& flow);
    /// Drops the commands that wait. The watchdog runs on, so the valve must still be woken.
    void close(Instant now);
    /// No command can come any more, so a watchdog that is armed is due.
    void hasten_watchdog(Instant now);
    /// Takes a command in, if it has that `meaning`. `on_wakeup` hands it over.
    void on_command(Instant now, Message command, Meaning meaning, GuessRation& guesses);
    /// A grant says that fail-safe actions have been stored, or else that a gateway can't make out the messages.
    void on_grant(Instant now, const Grant& grant);
    void on_wakeup(Instant now);
    [[nodiscard]] Instant next_wakeup() const;
    [[nodiscard]] const FlowSpec& flow() const { return reporter_.spec(); }
    [[nodiscard]] FailSafeLog& fail_safes() { return fail_safes_; }

private:
    /// Its payload has been deciphered.
    struct Command : Message {
        Meaning meaning{};
    };

    enum class Fence : std::uint8_t { not_needed, being_written, written, failed };

    [[nodiscard]] Instant release_time(const Message& command) const;
    /// Deciphers it, and fills in what only its seal says. False if no seal that may be tried fits it.
    bool open(Instant now, Message& command, Meaning meaning, GuessRation& guesses);
    bool open_with(const MessageKey& key, Instant now, Message& command, Meaning meaning, GuessRation& guesses);
    void set_verdict(Instant now, Verdict verdict);
    /// Whether its controller is sure to be no earlier than any that the valve has obeyed.
    [[nodiscard]] bool is_in_order(const Message& command) const;
    /// Whether the command is an opening of the term that the valve has already taken up. It uses no serial.
    [[nodiscard]] bool repeats_opening(const Message& command) const;
    void answer_opening(Instant now, const Message& opening);
    Fence write_fence(Serial serial);
    /// Writes the fence that a new controller's first command needs.
    Fence fence_for(Instant now, const Command& command);
    /// Whether the first of the commands that wait does so for its fence.
    [[nodiscard]] bool waits_for_flash() const;
    void hand_over(Instant now, const Command& command, Fence fence);
    void give_receipt(Instant now, const Command& command);
    void send_receipts(Instant now, bool urgent = false);
    void repeat_receipts(Instant now, bool bare);
    [[nodiscard]] Instant receipts_due() const;
    /// Whether over a third of its commands have lately not come.
    [[nodiscard]] bool is_thinned(Instant now) const;
    std::optional<PathReport> way_up(Instant now);
    void report(Instant now);
    [[nodiscard]] Duration patience() const;
    void arm_watchdog(Instant now);
    /// From when the flash must warn of the action that the watchdog will bring.
    [[nodiscard]] Instant imminent_at() const;
    void run_watchdog(Instant now);
    void report_fail_safes(Instant now);

    Instant device_started_;
    Carrier& carrier_;
    const MessageKey& key_;
    const OwnKeys* keys_;  ///< For a former key.
    BootCounter& flash_;
    Random& random_;
    DropSink& drops_;
    DeviceListener& listener_;
    const FreshClock& clock_;
    Reporter reporter_;
    FailSafeLog fail_safes_;
    KeyDoubt doubt_;
    Serial next_serial_;
    Serial fence_;                      ///< What the flash holds.
    std::optional<Serial> next_fence_;  ///< What it is still writing.
    Instant woken_at_;
    std::optional<Term> obeyed_term_;     ///< The last since the start.
    std::vector<Command> waiting_;        ///< In order of serial.
    std::uint8_t receipts_priority_ = 0;  ///< They rank as the last command did.
    Tenure receipts_tenure_ = Tenure::single;
    FadingRate taken_{5s};
    FadingRate skipped_{5s};              ///< Commands that never came.
    Receipts receipts_;                   ///< Those that wait for the next.
    std::vector<Receipt> sent_receipts_;  ///< The last few, unless they have been repeated.
    Instant last_expiry_;                 ///< Of the last command.
    Instant judged_at_;                   ///< When a command last gave `verdict_`.
    Instant armed_at_;
    Instant watchdog_at_ = never;
    Instant fail_safe_at_ = never;     ///< Set from the watchdog's firing until the application has taken the value.
    Verdict verdict_ = Verdict::fits;  ///< Or `commands_unreadable`.
    bool closed_ = false;
    bool tripped_ = false;  ///< Between the last two commands, though none was lost.
};

}  // namespace punctual::mesh
