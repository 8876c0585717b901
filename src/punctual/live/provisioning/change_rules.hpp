#pragma once

#include "punctual/core/directory.hpp"
#include "punctual/plant/mistakes.hpp"

// Which changes a running plant can take.
namespace punctual::live {

/// One for each change that needs a restart. Only the planned mesh can change its gateways.
Mistakes impossible_changes(const Directory& before, const Directory& after);
/// Adds one if a device whose file has an earlier list would not find the plant on these channels.
void check_channels(const ChannelList& next, Mistakes& mistakes);

/// Whether the flow asks for a shorter deadline or a higher q.
bool is_tighter(const FlowSpec& before, const FlowSpec& after);
/// Whether it is tighter, sends more, or gives way sooner: whether the change could cost it its admission.
bool is_harder(const FlowSpec& before, const FlowSpec& after);
/// Whether the row keeps any of the harder terms of one that was refused. Any of them may have been the reason.
bool asks_again(const FlowSpec& row, const FlowSpec& refused, const FlowSpec& in_force);
/// Whether it is harder than flow `old` of `before`, and could go back to that. It could not to a row that breaks the
/// rules, which a program of 0.3.0 may have put in force.
bool needs_trial(const Directory& before, const FlowEntry& old, const FlowSpec& after);

/// Gives a row of `loaded` the promise, traffic, loop and range that flow `old` has in `before`. The row's numbers
/// stay, so the two need not be numbered alike.
void put_back(Directory& loaded, std::size_t row, const Directory& before, const FlowEntry& old);
/// The same for the row of that name, if there is one.
void copy_row(Directory& into, const Directory& from, const FlowEntry& flow);
/// The rows of `after` that differ. Nothing if the lists differ in more than the cells of flows that both have.
std::optional<std::vector<FlowEntry>> edited_rows(Directory before, const Directory& after);

}  // namespace punctual::live
