#pragma once

#include "punctual/controller/explain/delay_estimate.hpp"
#include "punctual/controller/promise/admission.hpp"
#include "punctual/controller/promise/miss_window.hpp"
#include "punctual/controller/promise/path_news.hpp"
#include "punctual/controller/promise/silence_watch.hpp"
#include "punctual/controller/standby/saved_budget.hpp"
#include "punctual/controller/surroundings.hpp"

namespace punctual::control {

/// The status rules, which are the same for readings and commands and for every router. A subclass finds out which
/// messages were on time, and how many more might be missing unseen.
class Flow {
public:
    Flow(Surroundings& around, const FlowSpec& spec);
    virtual ~Flow() = default;
    Flow(const Flow&) = delete;
    Flow& operator=(const Flow&) = delete;

    void open();
    void close();
    /// A <D, q> that can't be admitted waits, and the old one stands.
    void change(const FlowSpec& wanted);
    /// Why an admitted flow can't have this <D, q> now. Empty if it can.
    [[nodiscard]] std::string obstacle(const FlowSpec& wanted) const;
    /// Why the last change that this controller proposed was left out.
    void set_change_refused(std::string why) { change_refused_ = std::move(why); }

    virtual void on_arrival(Address gateway, const Arrival& arrival) = 0;
    virtual void on_proof(const Proof& proof) = 0;
    virtual void on_checkpoint(const wire::Checkpoint& checkpoint) = 0;
    /// The device is another transmitter now, whose serials start afresh.
    virtual void on_replaced() {}
    /// Call it after every event. It acts on all that is due, and returns when to call it again.
    Instant review();

    [[nodiscard]] virtual FlowStatus status() const;
    [[nodiscard]] const FlowSpec& spec() const { return spec_; }
    [[nodiscard]] bool is_open() const { return open_; }
    /// Asks for a checkpoint to be written, if there is anything to keep.
    void save();
    /// Nothing if the budget is another controller's to keep.
    std::optional<wire::Checkpoint> take_checkpoint();

protected:
    /// Messages in a row that missed.
    struct MissRun {
        /// No estimate: an alarm may have begun among them, and a mark leaves aside only what is sure to be recent.
        Instant sent_after;
        std::int64_t at_least = 1;
        std::int64_t promised_at_most = 0;
        Instant last_sent = sent_after;
    };

    /// What is known of the messages that followed a checkpoint.
    enum class Since : std::uint8_t {
        unknown,
        writer_ran,  ///< Its writer was still running when this controller began to see them.
        watched,     ///< This controller has seen them all.
    };

    /// Settles the messages whose time is up.
    virtual void settle(Lookout& lookout) = 0;
    /// Returns true if the state is not this controller's to decide.
    virtual bool follow_other(Lookout& /*lookout*/) { return false; }
    virtual void on_admitted() {}
    /// Trouble that comes before all other, but for that of the gateways.
    virtual Cause first_trouble() { return Cause::none; }
    /// Whether the misses that can't be seen yet could overdraw the budget, or show an outage.
    virtual Cause unseen_trouble(Lookout& lookout) = 0;
    /// Whether the last few messages seem to be missing.
    [[nodiscard]] virtual bool overdue() const = 0;
    /// How many promised messages may have missed, beyond those that are counted.
    [[nodiscard]] virtual int at_risk() const = 0;
    /// The budget that an outage needs, without which the flow is not admitted.
    [[nodiscard]] virtual int reserve(int budget) const = 0;
    /// Where the budget stands, if it is this controller's to keep.
    [[nodiscard]] virtual std::optional<Serial> checkpoint_serial() const = 0;
    /// The most promised misses that could go unrecorded if this controller died before its next checkpoint.
    [[nodiscard]] virtual int unaccounted() const = 0;
    [[nodiscard]] virtual std::string_view rival() const { return {}; }

    void heard(Instant at);
    /// The last of this many further messages was sent at about `sent`. Call it before counting them, so that an
    /// alarm's misses go to the class of flows in alarm.
    void follow_pace(Instant sent, std::int64_t messages);
    /// Messages were only this far apart.
    void told_of_gap(Instant at, Duration gap);
    /// Its last pace, within what it has declared.
    [[nodiscard]] Duration pace() const { return std::clamp(pace_, spec_.min_period, spec_.period); }
    /// When the `nth` message from now on should be sent, at the flow's last pace.
    [[nodiscard]] Instant expected(std::int64_t nth) const { return last_sent_ + nth * pace(); }
    void count_on_time(Instant sent, Duration delay);
    void count_missed(const MissRun& run);
    /// Another controller has sent this many messages in this one's place.
    void age_misses(std::int64_t messages) { window_.add(messages, 0); }
    /// Takes on a budget that was saved at the serial `saved_at`.
    void restore(const SavedBudget& saved, Serial saved_at, Since since);
    /// Another controller has promised at other times, and may return. So its misses stay in what this one saves.
    void keep_for_other(const SavedBudget& saved, Serial saved_at);
    void announce();

    [[nodiscard]] std::optional<Duration> bound() const;
    [[nodiscard]] int saved_unaccounted() const { return saved_unaccounted_; }
    [[nodiscard]] int budget() const { return budget_; }
    [[nodiscard]] int budget_left() const { return budget_ - window_.misses(); }
    /// Whether it has been sending faster than its `period` lately.
    [[nodiscard]] bool hurried() const { return hurry_ > 0; }
    [[nodiscard]] Duration declared_pace() const { return hurried() ? spec_.min_period : spec_.period; }
    /// The closest that its messages may follow each other: `min_period`, unless it is known to break that.
    [[nodiscard]] Duration fastest_pace() const;
    /// The same for what is past. One short gap may be only an alarm's beginning or end, and says nothing of earlier
    /// ones.
    [[nodiscard]] Duration proven_pace() const;
    [[nodiscard]] bool alive() const { return around_.now < lease_end(); }

    [[nodiscard]] Surroundings& around() const { return around_; }
    [[nodiscard]] Admission& admission() { return admission_; }
    [[nodiscard]] const Admission& admission() const { return admission_; }
    [[nodiscard]] PathNews& path() { return path_; }
    [[nodiscard]] SilenceWatch& silence() { return silence_; }

private:
    Cause find_trouble(Lookout& lookout);
    Cause own_trouble(Lookout& lookout);
    /// A router's bound is a forecast. Messages on time outweigh it if they are frequent, or have done so for long.
    [[nodiscard]] bool refutes(Cause verdict) const;
    void judge(Lookout& lookout);
    void on_judged();
    void adopt(const FlowSpec& spec);

    [[nodiscard]] MissWindow window_now(const SavedBudget& saved, Serial saved_at) const;
    void add_to_window(std::int64_t messages, std::int64_t misses);
    [[nodiscard]] Instant lease_end() const;

    Surroundings& around_;
    FlowSpec spec_;
    int budget_ = 0;
    bool open_ = false;
    bool forced_ = false;
    bool unsaved_ = false;
    int saved_unaccounted_ = 0;
    bool alarmed_ = false;  ///< It has ever been hurried.
    int hurry_ = 0;
    Instant hurried_at_ = long_ago;
    Instant last_sent_ = long_ago;
    Duration pace_ = Duration::max();
    struct {
        Duration gap{};
        Instant stands_until = long_ago;  ///< By the time of the latest news.
        bool again = false;
    } told_;
    Instant heard_ = long_ago;
    Admission admission_;
    MissWindow window_;
    struct {
        MissWindow window;
        int unaccounted = 0;
        Serial from = 0;  ///< Only later messages age its misses.
    } others_;
    MissRate rate_;
    SilenceWatch silence_;
    PathNews path_;
    std::optional<FlowSpec> wanted_;
    std::string change_waiting_;
    std::string change_refused_;
    Serial last_note_ = 0;
    DelayEstimate delays_;
};

}  // namespace punctual::control
