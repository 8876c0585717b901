#pragma once

#include <functional>

#include "punctual/client/flow_choice.hpp"
#include "punctual/plant/complex.hpp"

// Names in a complex, as far as its areas' lists are known.
namespace punctual::client {

/// A call needs the lists of areas that have not answered yet. The text names them.
class AreasLacking : public std::runtime_error {
public:
    using std::runtime_error::runtime_error;
};

struct AreaLists {
    std::string_view name;
    const Directory* directory = nullptr;  ///< Of version 0 until a gateway has sent it.
};

/// The area of a flow, loop or device, and its name there. `has` says whether an area's lists have a bare name.
/// Throws BadInput if no area has it or several do, and AreasLacking if only an area without lists could.
std::pair<std::size_t, std::string> locate(std::span<const AreaLists> areas, std::string_view name,
                                           const std::function<bool(const Directory&, std::string_view)>& has);

/// Whether a flow is in that loop, or with `Removed::too` has been.
bool has_loop(const Directory& lists, std::string_view name, FlowChoice::Removed removed);

/// As `locate`, for a flow, loop or device, except that a bare loop is in every area that has it.
std::vector<std::pair<std::size_t, std::string>> locate_all(std::span<const AreaLists> areas, std::string_view name,
                                                            FlowChoice::Removed removed = FlowChoice::Removed::no);

/// See `ComplexClient::find`.
std::pair<std::size_t, const FlowEntry*> flow_named(std::span<const AreaLists> areas, std::string_view name);

}  // namespace punctual::client
