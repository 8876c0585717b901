#pragma once

#include <map>

#include "punctual/gateway/clients.hpp"
#include "punctual/gateway/plant_clock.hpp"
#include "punctual/gateway/written_commands.hpp"

namespace punctual {

/// A controller that is killed or cut off can't write its last marks, and history would go on saying `admitted`. So the
/// gateways write that it fell silent, for each flow that it has admitted and that no other controller has.
///
/// A controller promises only while a majority of the gateways hears it. So once enough gateways to meet every majority
/// have not heard it for the time of notice, its promises have ended. Gateways tell each other for how long each has
/// not, and keep that on their disks, in case they stop too. See journal/silent-controllers.md.
///
/// Its last commands are stored by `CarriedCommands`. But a gateway that was cut off with it may have sent no copies,
/// and several that failed may have had them all in memory. History then warns about that time, for its valves, unless
/// `WrittenCommands` knows that the controller had written their rows.
class SilentControllers {
public:
    SilentControllers(Instant now, const Notes& notes, BatchLog& log, Ring& ring, const PlantClock& clock);

    /// Call it with every message from a client that commands.
    void on_message(Instant now, const Clients::Client& controller, const wire::ToGateway& message);
    /// Call it after `on_message`.
    void on_written(const wire::WrittenTo& word);
    /// Call it after `on_message`, at each of its beats and whenever they change.
    void set_valves(Instant now, std::uint64_t controller, NumberSet valves);
    /// For `wire::Pong`.
    [[nodiscard]] std::vector<wire::ControllerSilence> silences(Instant now) const;
    [[nodiscard]] const std::vector<wire::WrittenTo>& written() const { return written_.words(); }
    [[nodiscard]] Duration up_for(Instant now) const { return now - started_at_; }
    /// Call it at each beat. Gives the rows to store now, of one controller at a time, and none unless the
    /// gateway `can_store` them.
    std::vector<wire::HistoryRow> tick(Instant now, bool can_store);
    /// The gateway is stopping in order, and loses no command.
    void close(Instant now);

private:
    struct Known {
        std::string name;
        NumberSet flows;  ///< Those that it has admitted at some time, and has not closed since.
        Instant heard_at;
        std::optional<Instant> its_clock;   ///< The most that its own clock showed then.
        std::optional<UtcTime> saved_date;  ///< When it was last heard, if that was before this start.
        bool was_saved = false;             ///< It ran before this start.
        /// A controller without flows is named to the peers until then, so that all who know of it write its rows.
        Instant keep_until;
        /// By any gateway, as its last pong said, even if it has fallen silent since. Kept only during a silence.
        Instant heard_anywhere = Instant::min();
        NumberSet valves;                      ///< Those that it holds.
        std::map<Address, Instant> failed;     ///< The gateways that ended while it held them, and when.
        bool may_be_cut_off_with_one = false;  ///< A gateway fell silent with it, and did not end its link.

        [[nodiscard]] bool is_idle() const { return flows.empty() && valves.empty(); }
    };
    /// What the gateways that answer, and this one, know of a controller.
    struct Verdict {
        Instant heard_at;         ///< By any of them.
        bool is_silent = false;   ///< Those that know of it meet every majority, and none has heard it for long enough.
        bool is_settled = false;  ///< Those that have forgotten it meet every majority, so its rows have been written.
    };

    [[nodiscard]] Verdict ask_peers(Instant now, std::uint64_t instance, const Known& known) const;
    /// Whether a peer hears a controller that this gateway does not, and which may have taken any flow over.
    [[nodiscard]] bool misses_a_controller(Instant now) const;
    [[nodiscard]] std::vector<wire::HistoryRow> rows_of(Instant now, const Known& silent, Instant heard_at) const;
    [[nodiscard]] bool may_have_unsaved_commands(Instant now, const Known& known) const;
    void note_failed_gateways(Instant now, std::uint64_t instance, Known& silent) const;
    [[nodiscard]] bool may_lack_commands(Instant now, std::uint64_t instance, const Known& silent) const;
    /// Whether this gateway failed while the controller held valves, and no peer that knows of it has run since before.
    [[nodiscard]] bool has_failed_unseen(std::uint64_t instance, const Known& silent) const;
    /// On this gateway's clock.
    [[nodiscard]] std::optional<Instant> written_to(std::uint64_t instance, const Known& known) const;
    [[nodiscard]] std::optional<WrittenCommands::Warning> warning_of(Instant now, std::uint64_t instance,
                                                                     const Known& silent) const;
    void save(Instant now);

    BatchLog& log_;
    Ring& ring_;
    const PlantClock& clock_;
    Instant started_at_;
    WrittenCommands written_;
    std::map<std::uint64_t, Known> known_;
    Instant saved_at_ = Instant::min();
    Instant save_at_ = never;
    bool has_saved_valves_ = false;
};

}  // namespace punctual
