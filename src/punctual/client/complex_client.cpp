#include "punctual/client/complex_client.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "punctual/client/flow_choice.hpp"
#include "punctual/plant/words.hpp"

namespace punctual::client {

std::vector<AreaAccess> read_complex_access(const std::filesystem::path& folder,
                                            const std::vector<std::string>& areas) {
    const Complex complex = read_complex(folder);
    std::set<std::size_t> chosen;
    for (const std::string& name : areas) chosen.insert(area_named(complex.area_names(), name));
    std::vector<AreaAccess> found;
    for (std::size_t place = 0; place < complex.areas.size(); ++place) {
        const Area& area = complex.areas[place];
        if (chosen.empty() || chosen.contains(place)) found.push_back({area.name, read_access(area.folder)});
    }
    return found;
}

/// The flows of one area that wait for lists that have them.
class ComplexClient::Openings final : public ControlListener {
public:
    struct Wish {
        std::string flow;
        std::function<void(AreaFlow)> then;
    };

    explicit Openings(AreaClient& area) : area_(area) { area.client.subscribe(*this); }

    static void grant(AreaFlow flow, const std::function<void(AreaFlow)>& then) {
        flow.area->client.open(flow.id);
        if (then) then(flow);
    }

    void on_directory(const Directory& directory) override {
        // These lists are told only once, so one callback's exception must not cost the other wishes their turn.
        std::exception_ptr first_thrown;
        for (Wish& wish : std::exchange(wishes, {})) {
            const FlowEntry* flow = find_flow_named(directory, wish.flow);
            try {
                flow != nullptr ? grant({&area_, flow->spec.id}, wish.then) : wishes.push_back(std::move(wish));
            } catch (...) {
                if (!first_thrown) first_thrown = std::current_exception();
            }
        }
        if (first_thrown) std::rethrow_exception(first_thrown);
    }

    std::vector<Wish> wishes;

private:
    AreaClient& area_;
};

ComplexClient::ComplexClient(net::Loop& loop, const std::vector<AreaAccess>& areas, const ControllerOptions& options)
    : ComplexClient(loop, areas, [&](const std::string& /*area*/) { return options; }) {}

ComplexClient::ComplexClient(net::Loop& loop, const std::vector<AreaAccess>& areas, const OptionsOf& options)
    : loop_(loop) {
    for (const AreaAccess& access : areas) {
        AreaClient& added = areas_.emplace_back(loop, access, options(access.name));
        names_.emplace_back(added.name);
        openings_.push_back(std::make_unique<Openings>(added));
    }
}

ComplexClient::~ComplexClient() = default;

ControllerClient& ComplexClient::area(std::string_view name) { return areas_[area_named(names_, name)].client; }

void ComplexClient::connect(Duration patience) {
    const auto has_answered = [](const AreaClient& area) {
        return area.is_known() || area.client.unreachable() || !area.client.refusal().empty();
    };
    const auto any_is_known = [this] { return std::ranges::any_of(areas_, &AreaClient::is_known); };
    loop_.run_until([&] { return any_is_known() && std::ranges::all_of(areas_, has_answered); }, patience);
    if (!any_is_known()) {
        std::string text = "no area answers";
        for (const AreaClient& area : areas_) text += fmt::format("\n{}: {}", area.name, area.client.why_unanswered());
        throw AreasLacking(text);
    }
    const auto is_settled = [](const AreaClient& area) { return !area.is_known() || area.client.has_newest_lists(); };
    loop_.run_until([&] { return std::ranges::all_of(areas_, is_settled); }, ControllerClient::wait_for_others);
}

std::vector<std::string> ComplexClient::lacking() const {
    std::vector<std::string> names;
    for (const AreaClient& area : areas_) {
        if (!area.is_known()) names.push_back(area.name);
    }
    return names;
}

std::vector<AreaLists> ComplexClient::lists() const {
    std::vector<AreaLists> all;
    for (const AreaClient& area : areas_) all.push_back({area.name, &area.client.directory()});
    return all;
}

AreaFlow ComplexClient::find(std::string_view name) {
    const auto [place, flow] = flow_named(lists(), name);
    return {&areas_[place], flow->spec.id};
}

void ComplexClient::open(std::string_view name, std::function<void(AreaFlow)> then) {
    auto [place, flow] = split_name(names_, name);
    if (place && !areas_[*place].is_known())
        return openings_[*place]->wishes.push_back({std::move(flow), std::move(then)});
    Openings::grant(find(name), then);
}

std::vector<std::string> ComplexClient::unopened() const {
    std::vector<std::string> names;
    for (std::size_t place = 0; place < areas_.size(); ++place) {
        for (const Openings::Wish& wish : openings_[place]->wishes)
            names.push_back(full_name(names_[place], wish.flow));
    }
    return names;
}

void ComplexClient::finish(Duration patience) {
    std::vector<std::function<bool()>> kept;
    for (AreaClient& area : areas_) kept.push_back(area.client.wind_up(patience));
    loop_.see_through([kept] { return std::ranges::all_of(kept, [](const auto& is_kept) { return is_kept(); }); },
                      patience);
}

}  // namespace punctual::client
