#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "punctual/air/true_time.hpp"
#include "punctual/core/bytes.hpp"
#include "punctual/core/ids.hpp"
#include "punctual/core/time.hpp"

// The rows of a record. Views in a row are valid only during the call that passes it.
namespace punctual {

namespace wire {
struct NodeLinks;
}

/// Which of sent.csv, delivered.csv and confirmed.csv a row belongs to.
enum class Stage : std::uint8_t { sent, delivered, confirmed };

struct MessageRow {
    Stage stage = Stage::sent;
    FlowId flow{};
    TrueTime at;
    ByteView payload;
};

/// A change that the controller was told of. The state is text, since a record from a file may hold anything.
struct StatusRow {
    FlowId flow{};
    TrueTime at;
    std::string_view state;
    std::string_view reason;
    /// The kind of reason, without names or figures, so that marks can be counted by it.
    std::string_view cause;
    std::optional<Address> blame;
};

/// What the controller stated of a flow's path at one moment.
struct PathRow {
    FlowId flow{};
    TrueTime at;
    std::optional<Duration> bound;
    std::optional<Duration> chebyshev_bound;
    std::uint8_t hops = 0;       ///< 0 if not known.
    std::optional<Address> via;  ///< The device's first hop towards a gateway, whatever the flow's direction.
    std::int16_t budget_left = 0;
};

/// A reading or a receipt that was read back from a gateway's disk after the run.
struct StoredRow {
    Address gateway{};
    FlowId flow{};
    ByteView payload;
};

/// A change in a gateway's state that the controller was told of.
struct GatewayRow {
    Address gateway{};
    TrueTime at;
    std::string_view state;
    std::string_view reason;
};

/// Takes rows. Those of one kind and flow come in time order; otherwise any order will do.
class RowSink {
public:
    virtual ~RowSink() = default;
    virtual void add(const MessageRow& row) = 0;
    virtual void add(const StatusRow& row) = 0;
    virtual void add(const PathRow& row) = 0;
    virtual void add(const StoredRow& row) = 0;
    /// No promise rests on these, so a sink that only judges may leave them.
    virtual void add_gateway(const GatewayRow& /*row*/) {}
    /// A valve's watchdog has just fired. Only checkers keep that.
    virtual void add_watchdog(FlowId /*flow*/) {}
    virtual void add_links(TrueTime /*at*/, const wire::NodeLinks& /*links*/) {}
};

}  // namespace punctual
