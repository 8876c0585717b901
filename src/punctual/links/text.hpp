#pragma once

#include "punctual/links/diagnosis.hpp"
#include "punctual/record/names.hpp"

namespace punctual::links {

/// Such as "weak: noise" or "lost for 12 s".
std::string verdict(const Link& link);
/// What needs attention, the gravest first.
std::vector<std::string> notes(const Device& device, const Names& names);

std::string totals(const std::vector<Device>& devices);
/// The totals, and a line for each device.
std::string overview(const std::vector<Device>& devices, const Names& names);
/// One device's links, with each channel's figures for its ways up, or with `all_channels` for every link.
std::string details(const Device& device, const Names& names, bool all_channels);

}  // namespace punctual::links
