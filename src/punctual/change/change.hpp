#pragma once

#include "punctual/change/gateway_rows.hpp"
#include "punctual/change/gateway_steps.hpp"
#include "punctual/change/rollout.hpp"
#include "punctual/change/trial.hpp"
#include "punctual/plant/numbering.hpp"
#include "punctual/wire/difference.hpp"

namespace punctual::change {

/// What became of one flow.
struct Verdict {
    std::string flow;
    std::string state;  ///< For an added flow, its state. For a changed one, "kept": it is as it was.
    std::string reason;
};

struct Outcome {
    std::optional<Rollout> rollout;  ///< The last, if anything changed.
    std::vector<Verdict> kept;
    std::vector<Verdict> added;
    bool limits_replaced = false;  ///< What `plan --save` found.
    std::string unfinished;        ///< Why the gateways or channels are not yet those of the files.
};

struct Options {
    bool dry_run = false;
    client::Addresses addresses;    ///< Of the gateways that are added.
    std::vector<Channel> channels;  ///< Those that the plant is to use.
    bool files_copied = false;      ///< Every device's file has the channels that are in force.
    Duration wait{};                ///< The longest that it waits for one stage of a change of gateways or channels.
    /// Is told of each such stage, and of what takes long.
    std::function<void(const std::string&)> say;
};

/// Whether a change has left work for `Change::settle`.
bool is_unsettled(const live::StateFolder& state);

/// The difference between a plant's files and the plant that runs, and the way to put it in force.
/// There is one at a time for a state folder.
class Change {
public:
    /// Changes nothing in the plant. Throws BadInput if the change is impossible, and std::runtime_error if too few
    /// gateways answer. Unless it is a `dry_run`, the state folder learns of a newer version even then, for the
    /// restart.
    Change(net::Loop& loop, live::StateFolder state, net::Credential commander, Plant loaded, Options options);

    [[nodiscard]] const std::vector<Difference>& differences() const { return differences_; }
    /// As a line beside the `differences`. Empty if they stay.
    [[nodiscard]] const std::string& changed_channels() const { return changed_channels_; }
    [[nodiscard]] Duration running_for() const { return running_for_; }
    /// Watches the flows that ask for more for `watch` before the change and again after it.
    Outcome apply(Duration watch);
    /// In the place of `apply`, after one that was killed: gives the files and the gateways the same lists, in which
    /// the flows that were on trial have their old rows.
    void settle();

private:
    void add_moves();
    void find_corrected_address();
    [[nodiscard]] std::optional<GatewayStep> first_step() const;
    void take_channels(const std::vector<Channel>& first, Mistakes& impossible);
    /// Finds `slowed_` and `hastened_`. A valve has the longer of two watchdogs whenever either row may be in force.
    void compare_watchdogs();
    void keep_old_watchdogs(Instruments& instruments, const std::vector<FlowEntry>& rows) const;
    /// Lets go of those whose devices have the longer watchdog by now.
    void await_files(Outcome& outcome);
    /// Lets go of the rows that what the flows do now does not speak against, and returns them.
    std::vector<std::size_t> screen(Duration watch, Outcome& outcome);
    void try_out(std::vector<std::size_t> rows, Duration watch, Outcome& outcome);
    void open_trial(const std::vector<std::size_t>& rows) const;
    void close_trial();
    void note_ungranted() const;
    void keep(std::size_t row, std::string reason, Outcome& outcome);
    void change_gateways(Duration watch, Outcome& outcome);
    void await_channels(Outcome& outcome);
    /// A revoked device can make messages late until the mesh has a hop key that it does not know.
    void await_hop_key(Outcome& outcome);
    /// False if the wait is over first.
    bool await_mesh(const std::string& words, const std::function<bool()>& is_done);
    /// Takes over the rows that a controller has edited meanwhile. Throws std::runtime_error if it has changed more.
    void keep_proposals();
    /// The gateways stay as they are, but for the step.
    void put_in_force(Outcome& outcome, const std::optional<GatewayStep>& step = {});
    [[nodiscard]] std::vector<FlowId> ids_of(const std::vector<std::size_t>& rows) const;

    Options options_;
    live::StateFolder state_;
    net::Descriptor lock_;
    client::Addresses addresses_;
    live::Administrator administrator_;  ///< Restored gateways serve `trial_` only once this has greeted them.
    Trial trial_;
    Plant loaded_;
    Numbering known_;
    Directory wanted_;    ///< Has the rows of `loaded_`, with the running plant's numbers.
    Directory running_;   ///< Before the change, and before any trial that was left open.
    Directory in_force_;  ///< The last lists that this change has read or written.
    std::map<FlowId, FlowEntry> before_;
    std::map<FlowId, FlowSpec> left_on_trial_;  ///< As they are in force.
    std::set<std::size_t> held_;                ///< The rows that are put in force as they were before.
    std::vector<std::size_t> slowed_;           ///< While these rows are held, they have their new watchdog.
    /// These rows keep their old watchdog until their trial is over.
    std::map<std::size_t, Duration> hastened_;
    std::vector<std::string> needed_gateways_;  ///< They stay, though their rows are gone.
    std::vector<Difference> differences_;
    std::string changed_channels_;
    Duration running_for_{};   ///< Of the plant.
    std::string readdressed_;  ///< A newcomer without a vote, which is given another address than it has on the lists.
    std::optional<NewAddresses> new_addresses_;
    bool files_outdated_ = false;  ///< The parts' folders need writing even if the gateways' lists stay.
};

}  // namespace punctual::change
