#pragma once

#include <pybind11/pybind11.h>

#include "punctual/python/inbox.hpp"
#include "punctual/values/revisions.hpp"

// Makes the classes of punctual/records.py from the client's own. All of it needs the GIL.
namespace punctual::python {

namespace py = pybind11;

/// Adds `Reading`, which stays in C++ because its age and quality are worked out when they are asked for.
void bind_reading(py::module_& module);

py::object to_python(FlowReading reading);
py::object to_python(const ListedFlow& flow);
py::object to_python(const NamedStatus& named);
py::object to_python(const NamedGateway& named);
py::object to_python(const FlowCharge& charge);
py::object to_python(const FlowFailSafe& failed);
py::object to_python(const PlantChange& change);
/// A valve's output. The payload is empty if it has none yet.
py::object to_python(const PayloadFormat& format, const Payload& output, bool has_failed_safe);
py::list to_python(const std::vector<HistoryRow>& rows, const FlowEntry& flow, RowKind asked,
                   const PastFormats& formats);

}  // namespace punctual::python
