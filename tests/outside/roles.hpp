#pragma once

#include <filesystem>
#include <set>
#include <string>
#include <vector>

#include "diary.hpp"

namespace outside {

struct Orders {
    std::filesystem::path access;
    Instant stop_sending;

    std::string device;
    std::filesystem::path air_socket;
    /// Whether the device watches its file for changes of its flows.
    bool follow = false;
    std::set<std::string> alarm_flows;
    Instant alarm_from;
    Duration alarm_period{};

    /// 0 for the primary and 1 for the standby.
    unsigned seat = 0;
    std::string closed_flow;
    Instant closed_from;
    Instant closed_until;
    std::vector<Instant> take_over_at;
    /// The valve that the controllers leave to a Modbus client.
    std::string written_flow;

    int modbus_port = 0;
    int flow_count = 0;
};

/// Samples its sensors' flows, and notes each command and watchdog of its valves.
void run_device(const Orders& orders, Diary& diary);
/// Opens every flow, commands every valve at its period, and notes all that it is told.
void run_controller(const Orders& orders, Diary& diary);
/// Asks for one flow's past after another, whole or only some seconds, until the sending stops.
void run_prober(const Orders& orders, Diary& diary);
/// Asks once for all of every flow's past, and in small pages for the alarm's first seconds.
void run_sweeper(const Orders& orders, Diary& diary);
/// Reads one block of Modbus registers after another.
void run_scanner(const Orders& orders, Diary& diary);
/// Commands the device's valve through Modbus, at its period.
void run_writer(const Orders& orders, Diary& diary);
/// Only sleeps, and notes each time that the machine wakes it late.
void run_sleeper(const Orders& orders, Diary& diary);

}  // namespace outside
