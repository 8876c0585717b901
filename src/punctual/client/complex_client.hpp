#pragma once

#include <deque>

#include "punctual/client/area_lists.hpp"
#include "punctual/client/controller_client.hpp"

namespace punctual::client {

struct AreaAccess {
    std::string name;
    Access access;
};

/// Reads a folder from `punctual credential COMPLEX NAME`: these areas of it, or by default all. Throws BadInput.
std::vector<AreaAccess> read_complex_access(const std::filesystem::path& folder,
                                            const std::vector<std::string>& areas = {});

/// The controller of one area. Flows' numbers, commands' numbers and listeners are the area's own.
struct AreaClient {
    AreaClient(net::Loop& loop, const AreaAccess& area, const ControllerOptions& options)
        : name(area.name), client(loop, area.access, options) {}

    /// Whether a gateway has sent the area's lists.
    [[nodiscard]] bool is_known() const { return client.directory().version > 0; }

    std::string name;
    ControllerClient client;
};

struct AreaFlow {
    AreaClient* area = nullptr;
    FlowId id{};

    bool operator==(const AreaFlow&) const = default;
};

/// A controller of a complex: a `ControllerClient` for each area, on one loop. No area waits for another.
/// It commands in the areas where its credential may, and observes the others.
///
///     client::ComplexClient site(loop, client::read_complex_access(folder));
///     site.area("north").subscribe(listener);
///     site.open("north:PT-1014.PV");
///     site.open("south:PV-1014.OUT", [&](client::AreaFlow flow) { valve = flow; });
///     loop.run();
class ComplexClient {
public:
    using OptionsOf = std::function<ControllerOptions(const std::string& area)>;

    ComplexClient(net::Loop& loop, const std::vector<AreaAccess>& areas, const ControllerOptions& options = {});
    ComplexClient(net::Loop& loop, const std::vector<AreaAccess>& areas, const OptionsOf& options);
    ComplexClient(const ComplexClient&) = delete;
    ComplexClient& operator=(const ComplexClient&) = delete;
    ~ComplexClient();

    [[nodiscard]] std::deque<AreaClient>& areas() { return areas_; }
    /// Throws BadInput if there is no such area.
    [[nodiscard]] ControllerClient& area(std::string_view name);

    /// Runs the loop until every area has sent its lists or has proved out of reach. Only bare names need it.
    /// Throws AreasLacking if no area answers within `patience`.
    void connect(Duration patience = 5s);
    /// The areas whose lists have not come.
    [[nodiscard]] std::vector<std::string> lacking() const;
    /// For `locate`, which also finds loops and devices.
    [[nodiscard]] std::vector<AreaLists> lists() const;
    /// `name` is `AREA:FLOW`, or bare if only one area has it. Throws BadInput if it is unknown or ambiguous, and
    /// AreasLacking if the answer depends on lists that have not come. So it does for a valve's bare name while any
    /// area's are missing, since that area might have the valve that was meant.
    [[nodiscard]] AreaFlow find(std::string_view name);
    /// Opens a flow and calls `then`: now, or for `AREA:FLOW` in an area that has not answered, as soon as its lists
    /// have that flow. Otherwise it throws as `find` does.
    void open(std::string_view name, std::function<void(AreaFlow)> then = {});
    /// The full names that `open` still waits for.
    [[nodiscard]] std::vector<std::string> unopened() const;
    /// As `ControllerClient::finish`, for all areas at once.
    void finish(Duration patience = 2s);

private:
    class Openings;

    net::Loop& loop_;
    std::vector<std::unique_ptr<Openings>> openings_;  ///< One for each area, whose client they outlive.
    std::deque<AreaClient> areas_;
    std::vector<std::string_view> names_;
};

}  // namespace punctual::client
