// punctual.opcua._writes, which _writes.pyi describes.
#include <pybind11/stl.h>

#include "punctual/host/host_clock.hpp"
#include "punctual/plant/plant.hpp"
#include "punctual/python/caller_writes.hpp"

namespace punctual::python {
namespace {

namespace py = pybind11;

double seconds_of(Instant instant) { return to_ms(instant.time_since_epoch()) / 1000; }

/// Lets `close` end the thread without the GIL, whoever still refers to the object.
struct Handle {
    std::unique_ptr<CallerWrites> writes;

    [[nodiscard]] CallerWrites& open() const {
        if (!writes) throw std::runtime_error("its connection has closed");
        return *writes;
    }
};

Handle open_writes(const std::string& folder) try {
    return {std::make_unique<CallerWrites>(folder)};
} catch (const BadInput& error) {
    throw py::value_error(error.what());
}

std::vector<std::string> holders(const std::string& folder, const std::string& served) try {
    const py::gil_scoped_release without_gil;
    return holders_in(folder, served);
} catch (const BadInput& error) {
    throw py::value_error(error.what());
}

void write(const Handle& handle, std::uint64_t number, const std::string& area, const std::string& valve,
           const std::vector<std::string>& words, double earliest, double latest, std::uint64_t connection) {
    handle.open().write(
        {number, area, valve, words, {Instant{from_seconds(earliest)}, Instant{from_seconds(latest)}, connection}});
}

}  // namespace

PYBIND11_MODULE(_writes, module) {
    using End = CallerWrites::End;
    using Position = CallerWrites::Position;
    module.def("now", [] { return seconds_of(host::machine_clock().now()); });
    module.def("holders", holders);
    py::class_<End>(module, "End")
        .def_readonly("write", &End::write)
        .def_readonly("kind", &End::kind)
        .def_readonly("why", &End::why);
    py::class_<Position>(module, "Position")
        .def_readonly("area", &Position::area)
        .def_readonly("valve", &Position::valve)
        .def_readonly("numbers", &Position::numbers)
        .def_readonly("is_kept_up", &Position::is_kept_up)
        .def_property_readonly("issued", [](const Position& it) { return seconds_of(it.issued); })
        .def_property_readonly("issued_us", [](const Position& it) { return it.date.time_since_epoch().count(); })
        .def_property_readonly("written", [](const Position& it) { return seconds_of(it.written); });
    py::class_<Handle>(module, "CallerWrites")
        .def(py::init(&open_writes))
        .def("write", write)
        .def("has_listened", [](const Handle& handle) { return handle.open().has_listened(); })
        .def("fileno", [](const Handle& handle) { return handle.open().bell(); })
        .def("take_news", [](const Handle& handle) { return handle.open().take_news(); })
        .def("close", [](Handle& handle) {
            const std::unique_ptr<CallerWrites> ending = std::move(handle.writes);
            const py::gil_scoped_release without_gil;
            return ending->close();
        });
}

}  // namespace punctual::python
