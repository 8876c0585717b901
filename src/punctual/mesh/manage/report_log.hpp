#pragma once

#include <map>

#include "punctual/mesh/manage/plant_view.hpp"

namespace punctual::mesh {

/// When a node reported what the gateways know of it.
struct NodeLog {
    struct Measurement {
        NetworkTime at;
        std::vector<Address> neighbours;

        static auto fields(auto& self) { return std::tie(self.at, self.neighbours); }
    };
    struct Loss {
        Address neighbour{};
        NetworkTime since;

        static auto fields(auto& self) { return std::tie(self.neighbour, self.since); }
    };

    Address node{};
    std::optional<NetworkTime> reported_at;
    std::uint32_t joins = 0;
    std::optional<NetworkTime> joined_at;
    Challenge challenge{};  ///< A device draws a new one each time that it joins.
    std::optional<NetworkTime> noise_at;
    std::vector<Measurement> measurements;  ///< No neighbour is in two.
    std::optional<NetworkTime> losses_at;
    std::vector<Loss> losses;

    static auto fields(auto& self) {
        return std::tie(self.node, self.reported_at, self.joins, self.joined_at, self.challenge, self.noise_at,
                        self.measurements, self.losses_at, self.losses);
    }
    [[nodiscard]] std::optional<NetworkTime> measured_at(Address neighbour) const;
};

/// Keeps what people need of the nodes' reports and plans don't: their times, the joins and the links that are lost.
class ReportLog {
public:
    explicit ReportLog(const PlantView& view) : view_(view) {}

    /// Call these two once the survey has taken the report. They date only the figures that it has kept.
    void on_report(Address node, NetworkTime sent_at, const DeviceReport& report);
    void on_survey(NetworkTime sent_at, std::span<const RadioReport> reports);
    /// Takes in another gateway's, of the present epoch.
    void merge(const NodeLog& other);
    /// Call it whenever the view's time has been set. The log outlasts an epoch, as the survey does.
    void follow_time();

    [[nodiscard]] std::vector<NodeLog> all() const;
    [[nodiscard]] const NodeLog& of(Address node) const;

private:
    void note(NetworkTime sent_at, const RadioReport& report);
    NodeLog& entry(Address node) { return logs_.try_emplace(node, NodeLog{node}).first->second; }

    const PlantView& view_;
    SharedTime time_;  ///< That of the times in the log.
    std::map<Address, NodeLog> logs_;
};

}  // namespace punctual::mesh
