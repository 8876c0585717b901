#pragma once

#include <pybind11/pybind11.h>

namespace punctual::python {

/// Adds `Device`, a sensor or valve that runs on a thread of its own, so that it relays whatever Python does.
void bind_device(pybind11::module_& module);

}  // namespace punctual::python
