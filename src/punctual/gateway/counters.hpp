#pragma once

#include <cstdint>
#include <string>

namespace punctual {

/// What a gateway has done since it started, and how it stands now.
struct GatewayCounters {
    std::uint64_t arrivals = 0;      ///< Readings and receipts heard on the air.
    std::uint64_t acknowledged = 0;  ///< Those of them that reached two disks.
    std::uint64_t commands = 0;
    std::uint64_t batches = 0;
    std::uint64_t extra_copies = 0;  ///< Batches sent to a further peer because the usual ones were slow.
    std::uint64_t wire_messages_sent = 0;
    std::uint64_t wire_bytes_sent = 0;
    std::uint64_t bad_messages = 0;
    std::uint64_t denied_requests = 0;
    std::uint64_t syncs = 0;
    std::uint64_t failed_syncs = 0;
    bool disk_fails = false;
    std::uint64_t torn_entries = 0;
    std::uint64_t trims_for_room = 0;  ///< Segments dropped before their time, as the disk is nearly full.
    std::uint64_t repaired_batches = 0;
    std::uint64_t history_pages = 0;

    std::uint64_t stored_bytes = 0;
    std::uint64_t batches_to_repair = 0;
    std::uint64_t possible_losses = 0;  ///< Spans of the past for which two stores were lost together.
    std::uint64_t working_peers = 0;
    std::uint64_t clients = 0;
    double load = 0;  ///< Arrivals a second, over the last few seconds.
    bool serving = false;
    bool caught_up = false;
    std::string trouble;  ///< What an operator should look at; empty if nothing.
};

}  // namespace punctual
