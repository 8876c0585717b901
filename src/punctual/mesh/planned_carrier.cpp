#include "punctual/mesh/carrier.hpp"
#include "punctual/mesh/manage/member.hpp"
#include "punctual/mesh/planned_node.hpp"

namespace punctual::mesh {
namespace {

class PlannedCarrier final : public PlannedNode<Carrier> {
public:
    PlannedCarrier(Instant now, const CarrierPorts& ports)
        : PlannedNode(now, ports.config, ports.keys, {&ports.radio}, ports.listener, ports.drops),
          config_(ports.config),
          keys_{ports.keys.device},
          listener_(ports.listener),
          challenges_(ports.config.random_seed, challenge_stream) {}

    void set_flow(Instant /*now*/, const FlowSpec& /*flow*/, bool /*open*/) override {}
    void set_keys(const KeyPair& keys) override {
        keys_ = keys;
        if (member_) member_->set_keys(keys);
        if (former_member_) former_member_->set_keys(keys);
    }
    void show_key(Instant now) override {
        if (member_) member_->show_key(now);
    }
    std::optional<PathReport> assess(Instant now, const FlowSpec& flow, const Offered& offered) override {
        return data().assess(now, flow, offered);
    }
    [[nodiscard]] bool warns_of_way_up(Instant now) const override { return data().warns_of_way_up(now); }
    [[nodiscard]] bool is_shaky(Instant now) const override { return data().is_shaky(now); }
    [[nodiscard]] bool is_crowded() const override { return data().is_crowded(); }
    [[nodiscard]] bool has_waiting(FlowId flow, Instant since) const override {
        return data().has_waiting(flow, since);
    }
    /// A receipt takes as much room as a reading, so bundles pay wherever air is short.
    [[nodiscard]] std::size_t queued() const override { return data().queued(); }
    void list_hot_memory(HotMemory& hot) const override {
        hot.add(*this);
        if (member_) hot.add(*member_);
        list_parts_memory(hot);
    }

    void on_wakeup(Instant now) override {
        follow_epoch(now);
        if (member_ && member_->gives_up_plan(data())) data().abandon(now);
        const auto measure = [&] { return joining().survey(now).front(); };
        while (now >= member_due()) {
            const std::optional<Parcel> parcel = member().poll(now, situation(), measure);
            if (parcel) joining().send(now, *parcel);
        }
        if (now >= plea_due()) plead(now);
        run_parts(now);
    }
    [[nodiscard]] Instant next_wakeup() const override { return std::min({parts_wakeup(), member_due(), plea_due()}); }

private:
    void on_parcel_arrived(Instant now, const Parcel& parcel) override {
        if (!joining().time()) return;
        Member::News news = member().open(now, *joining().time(), parcel,
                                          std::min(data().wayless_since(), data().parentless_since()) != never);
        if (member().take_own_key_used()) listener_.on_own_key_used(now);
        if (auto* assignment = std::get_if<Assignment>(&news)) data().adopt(now, std::move(*assignment));
        data().expect(member().expected_neighbours());
        if (std::holds_alternative<SurveyRequest>(news)) joining().survey_late(now);
        if (std::holds_alternative<Member::FreshStart>(news)) joining().start_afresh(now);
        if (const auto* grant = std::get_if<Grant>(&news)) listener_.on_grant(now, *grant);
    }

    /// Devices that get power together are mostly all new, and a request would take seconds to find the far ones.
    void on_probed(Instant now) override {
        if (member().begin_first_survey(now)) joining().survey_late(now);
    }

    void set_member_aside() {
        if (member_ && member_->epoch() == planned_in_) former_member_ = std::move(member_);
    }

    void follow_epoch(Instant now) {
        const std::optional<SharedTime>& time = joining().time();
        if (!time) return;
        if (former_member_ && former_member_->epoch() == time->epoch) {
            member_ = std::move(former_member_);
            if (std::optional<Assignment> assignment = member_->resume()) data().adopt(now, std::move(*assignment));
            data().expect(member_->expected_neighbours());
        }
        if (!has_member()) return set_member_aside();
        if (!member_->follow_time(now, time->mapping)) {
            member_.reset();
            data().abandon(now);
        } else if (data().active() != nullptr) {
            planned_in_ = time->epoch;
            former_member_.reset();
        }
    }

    void plead(Instant now) {
        if (member().defers_plea(now, situation(), joining().search_gap(now))) return;
        const auto heard_since = [&](Instant since) { return joining().ways_up(now, since); };
        if (const std::optional<Parcel> plea = member().plead(now, situation(), heard_since))
            joining().send(now, *plea);
        joining().search(now);
    }
    [[nodiscard]] Instant plea_due() const {
        return joining().time() && has_member() ? member_->plea_due(situation()) : never;
    }

    [[nodiscard]] bool has_member() const { return member_ && member_->epoch() == joining().time()->epoch; }
    Member& member() {
        if (!has_member()) {
            set_member_aside();
            member_ = std::make_unique<Member>(config_, keys_.sealing, joining().time()->epoch,
                                               static_cast<Challenge>(challenges_.bits()));
            member_->set_keys(keys_);
        }
        return *member_;
    }
    [[nodiscard]] Member::Situation situation() const {
        return {*joining().time(), findings_of(joining()), data().wayless_since(), data().parentless_since()};
    }
    [[nodiscard]] Instant member_due() const {
        if (!joining().time()) return never;
        return has_member() ? member_->next_due(situation()) : joining().surveyed_at();
    }

    /// Keeps the draws apart from those of the node's other parts.
    static constexpr std::uint64_t challenge_stream = 0x6368616c;

    StationConfig config_;
    KeyPair keys_;
    CarrierListener& listener_;
    Random challenges_;
    std::unique_ptr<Member> member_;  ///< Each epoch has its own.
    /// That of `planned_in_`. Anyone with the join key can make up an epoch, so it is kept until another gives a plan.
    std::unique_ptr<Member> former_member_;
    std::optional<Epoch> planned_in_;
};

}  // namespace

std::unique_ptr<Carrier> make_carrier(Instant now, const CarrierPorts& ports) {
    return std::make_unique<PlannedCarrier>(now, ports);
}

}  // namespace punctual::mesh
