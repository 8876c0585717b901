#include "punctual/mesh/carriers.hpp"

#include <algorithm>

#include "punctual/core/check.hpp"
#include "punctual/mesh/carrier.hpp"
#include "punctual/mesh/old/carriers.hpp"
#include "punctual/mesh/planned_carriers.hpp"
#include "punctual/mesh/root_carrier.hpp"

namespace punctual::mesh {
namespace {

/// What one value of `--router` stands for.
struct Stack {
    decltype(make_carrier)& device;
    decltype(make_root_carrier)& root;
    ReadMessages& read_messages;
};

Stack stack_for(std::string_view router) {
    check(std::ranges::count(all_router_names(), router) == 1, "the router's name is one of all_router_names()");
    if (is_planned(router)) return {make_planned_carrier, make_planned_root_carrier, read_planned_messages};
    return {old::make_carrier, old::make_root_carrier, old::read_messages};
}

}  // namespace

std::unique_ptr<Carrier> make_carrier(Instant now, const CarrierPorts& ports) {
    return stack_for(ports.config.router).device(now, ports);
}

std::unique_ptr<RootCarrier> make_root_carrier(Instant now, const RootCarrierPorts& ports) {
    return stack_for(ports.config.router).root(now, ports);
}

ReadMessages& message_reader(std::string_view router) { return stack_for(router).read_messages; }

}  // namespace punctual::mesh

std::vector<std::string_view> punctual::router_names() { return {"punctual", "backbone", "contention", "mta", "etx"}; }

std::vector<std::string_view> punctual::all_router_names() {
    std::vector<std::string_view> names = router_names();
    names.insert(names.end(), {"unplanned", "planned"});
    return names;
}

bool punctual::is_planned(std::string_view router) { return router == "punctual" || router == "planned"; }
