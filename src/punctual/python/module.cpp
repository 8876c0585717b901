// punctual._native, which punctual/_native.pyi describes.
#include <pybind11/stl.h>

#include "punctual/client/flow_choice.hpp"
#include "punctual/core/lineage.hpp"
#include "punctual/net/credential_file.hpp"
#include "punctual/plant/plant.hpp"
#include "punctual/plant/words.hpp"
#include "punctual/python/device.hpp"
#include "punctual/python/records.hpp"
#include "punctual/python/session.hpp"

namespace punctual::python {
namespace {

/// A page of history is turned into objects with the GIL held, so it is kept to a few milliseconds' work.
constexpr std::size_t rows_at_a_time = 2000;

/// Python ends a daemon thread by unwinding it as it takes the GIL back. In `gil_scoped_release`'s destructor, that
/// would abort the process.
void without_gil(const std::function<void()>& waiting) {
    PyThreadState* thread = PyEval_SaveThread();
    waiting();
    PyEval_RestoreThread(thread);
}

void raise_signals() {
    if (PyErr_CheckSignals() != 0) throw py::error_already_set();
}

template <class Future>
bool is_ready(const Future& future) {
    return future.wait_for(0s) == std::future_status::ready;
}

/// For what takes the plant some time.
template <class Future>
auto await(Session& session, Future future) {
    while (!is_ready(future)) {
        session.touch();
        without_gil([&] { future.wait_for(tick); });
        raise_signals();
    }
    return future.get();
}

/// Has the client's thread do `work`, which is brief and must not touch Python.
void perform(Session& session, const std::function<void(Connection&)>& work) {
    std::future<void> done = session.call(work);
    without_gil([&] { done.wait(); });
    done.get();
}

template <class Work>
auto ask(Session& session, const Work& work) {
    std::invoke_result_t<Work, Connection&> answer{};
    perform(session, [&](Connection& to) { answer = work(to); });
    return answer;
}

/// The sessions that exist. A daemon thread keeps its session past Python's end, and the session's own thread must not
/// run on into the C library's exit handlers, which take OpenSSL apart.
std::set<Session*> sessions;
std::mutex sessions_mutex;

void close_sessions() {
    const std::lock_guard lock(sessions_mutex);
    for (Session* session : sessions) session->close();
}

struct EndSession {
    void operator()(Session* session) const {
        if (session->inherited()) return;
        const std::unique_ptr<Session> ending(session);
        const std::lock_guard lock(sessions_mutex);
        sessions.erase(session);
    }
};
using SessionHolder = std::unique_ptr<Session, EndSession>;

ControllerRole role_named(const std::string& word) {
    if (word == "observer") return ControllerRole::observer;
    if (word == "primary") return ControllerRole::primary;
    if (word == "standby") return ControllerRole::standby;
    throw std::invalid_argument(shown(word) + " is not observer, primary or standby");
}

SessionHolder start_session(const client::AreaAccess& plant, ControllerRole role, Duration patience,
                            const std::shared_ptr<Program>& program) {
    if (const std::string warning = plant.access.credential.file->warning(); !warning.empty())
        py::module_::import("warnings").attr("warn")(warning);
    SessionHolder session(new Session(plant, role, patience, program));
    {
        const std::lock_guard lock(sessions_mutex);
        sessions.insert(session.get());
    }
    try {
        await(*session, session->connected());
    } catch (const std::runtime_error& error) {
        PyErr_SetString(PyExc_ConnectionError, error.what());
        throw py::error_already_set();
    }
    return session;
}

SessionHolder connect(const std::string& folder, const std::string& role_name, double timeout) {
    const ControllerRole role = role_named(role_name);
    const client::Access access = client::read_access(folder);
    if (role != ControllerRole::observer) client::require_command_right(access);
    return start_session({"", access}, role, from_seconds(timeout), std::make_shared<Program>());
}

py::list connect_areas(const std::string& folder, const std::string& role_name, const std::vector<std::string>& names) {
    const ControllerRole role = role_named(role_name);
    const std::vector<client::AreaAccess> areas = client::read_complex_access(folder, names);
    const auto commands = [](const client::AreaAccess& area) {
        return net::identity_of(area.access.credential).may_command();
    };
    if (role != ControllerRole::observer && std::ranges::none_of(areas, commands))
        client::require_command_right(areas.front().access);
    const auto program = std::make_shared<Program>();
    py::list made;
    for (const client::AreaAccess& area : areas)
        made.append(start_session(area, commands(area) ? role : ControllerRole::observer, {}, program));
    return made;
}

void close_all(const std::vector<Session*>& all) {
    without_gil([&] {
        for (Session* session : all) session->stop();
        for (Session* session : all) session->close();
    });
}

enum class NameKind : std::uint8_t { flow, past_flow, any };

/// The places of the areas that have the name. Only a bare loop may be in several.
std::vector<std::size_t> locate(const std::vector<Session*>& areas, const std::string& name, NameKind kind) {
    std::deque<Directory> directories;
    std::vector<client::AreaLists> lists;
    for (Session* area : areas) {
        directories.push_back(ask(*area, [](Connection& to) { return to.plant.directory(); }));
        lists.push_back({area->area, &directories.back()});
    }
    if (kind == NameKind::flow) return {flow_named(lists, name).first};
    if (kind == NameKind::past_flow) {
        const auto has = [](const Directory& directory, std::string_view bare) {
            return client::find_flow_named(with_removed(directory), bare) != nullptr;
        };
        return {client::locate(lists, name, has).first};
    }
    std::vector<std::size_t> places;
    for (const auto& [place, bare] : client::locate_all(lists, name)) places.push_back(place);
    return places;
}

py::tuple split(const std::vector<std::string_view>& areas, const std::string& text) {
    const AreaName parts = split_name(areas, text);
    return py::make_tuple(parts.area, parts.name);
}

std::string why_unanswered(Session& session) {
    return ask(session,
               [](Connection& to) { return to.plant.directory().version > 0 ? "" : to.plant.why_unanswered(); });
}

bool is_dialling(Session& session) {
    return ask(session, [](Connection& to) {
        return to.plant.directory().version == 0 && !to.plant.unreachable() && to.plant.refusal().empty();
    });
}

/// An iterator in C++, so that no Python code runs between the check of a reading's deadline and the loop's body.
struct Events {
    std::vector<Session*> sources;
    std::vector<Inbox*> inboxes;
    bool with_changes;
    net::MachineTime end;
    std::size_t turn = 0;  ///< A busy area must not starve the others.

    [[nodiscard]] py::object next() {
        for (;;) {
            raise_signals();
            for (Session* session : sources) session->touch();
            const net::MachineTime now = net::machine_now();
            if (now >= end) throw py::stop_iteration();
            // The GIL may have been long in coming back, so the deadline is checked only with it.
            for (std::size_t tried = 0; tried < inboxes.size(); ++tried) {
                if (std::optional<Event> event = inboxes[turn++ % inboxes.size()]->take(with_changes))
                    return std::visit([](auto& each) { return to_python(std::move(each)); }, *event);
            }
            without_gil([&] { Inbox::wait(inboxes, with_changes, std::min(tick, end - now)); });
        }
    }
};

Events events(const std::vector<Session*>& sources, bool with_changes, std::optional<double> seconds) {
    Events all{
        sources, {}, with_changes, seconds ? net::machine_now() + from_seconds(*seconds) : net::MachineTime::max()};
    for (Session* session : sources) all.inboxes.push_back(&session->inbox);
    return all;
}

py::list flows(Session& session) {
    std::vector<std::shared_ptr<const ListedFlow>> listed;
    perform(session, [&](Connection& to) {
        for (const FlowEntry& flow : to.plant.directory().flows) listed.push_back(to.listed(flow.spec.id));
    });
    py::list made;
    for (const auto& flow : listed) made.append(to_python(*flow));
    return made;
}

py::tuple flow(Session& session, const std::string& name) {
    const auto listed = ask(session, [&](Connection& to) { return to.listed(to.plant.flow(name)); });
    return py::make_tuple(number(listed->format.flow().id), to_python(*listed));
}

py::object status(Session& session, const std::string& name) {
    return to_python(ask(session, [&](Connection& to) {
        const FlowId id = to.plant.flow(name);
        return NamedStatus{to.listed(id)->name, to.plant.status(id)};
    }));
}

py::list gateways(Session& session) {
    std::vector<NamedGateway> all;
    perform(session, [&](Connection& to) {
        for (const GatewayStatus& gateway : to.plant.gateways()) all.push_back(to.named(gateway));
    });
    py::list made;
    for (const NamedGateway& gateway : all) made.append(to_python(gateway));
    return made;
}

bool subscribe(Session& session, const std::vector<std::string>& names, bool wanted) {
    return ask(session, [&](Connection& to) { return to.subscribe(names, wanted); });
}

using FlowNumber = std::underlying_type_t<FlowId>;

template <void (Connection::*Action)(FlowId)>
void on_valve(Session& session, FlowNumber flow) {
    perform(session, [&](Connection& to) { (to.*Action)(FlowId{flow}); });
}

struct Sent {
    Session* session;
    std::shared_future<CommandResult> result;

    [[nodiscard]] bool done() const {
        try {
            // The client's thread may be paused with the program, and only that thread can end the command.
            if (!is_ready(result)) perform(*session, [](Connection& to) { to.plant.at_once([](Instant /*now*/) {}); });
        } catch (const std::exception&) {
            // The connection has ended, so `wait` raises at once.
            return true;
        }
        return is_ready(result);
    }
    [[nodiscard]] py::tuple wait() const {
        const CommandResult ended = await(*session, result);
        return py::make_tuple(name(ended.outcome), ended.why, to_ms(ended.ended - ended.issued) / 1000);
    }
};

Sent send(Session& session, FlowNumber flow, const std::vector<std::string>& words) {
    const Instant issued = host::machine_clock().now();
    return {&session, ask(session, [&](Connection& to) { return to.send(FlowId{flow}, words, issued); })};
}

py::tuple history(Session& session, const std::string& name, RowKind kind, std::optional<std::int64_t> from_us,
                  std::optional<std::int64_t> to_us, Serial from_serial) {
    HistoryQuery query{.kind = kind, .from_serial = from_serial, .limit = rows_at_a_time};
    if (from_us) query.from = UtcTime{Duration{*from_us}};
    if (to_us) query.to = UtcTime{Duration{*to_us}};
    FlowEntry flow;
    std::optional<PastFormats> formats;
    std::future<History> coming = ask(session, [&](Connection& to) {
        flow = client::flow_named(with_removed(to.plant.directory()), name);
        flow.name = to.in_full(flow.name);
        query.flow = flow.spec.id;
        formats.emplace(to.plant.directory(), query.flow);
        const auto answer = std::make_shared<std::promise<History>>();
        to.plant.history(query, [answer](History found) { answer->set_value(std::move(found)); });
        return answer->get_future();
    });
    const History page = await(session, std::move(coming));
    const bool more = page.more && !page.rows.empty();
    py::list reasons;
    for (const HistoryGap& gap : page.gaps) reasons.append(gap.reason);
    return py::make_tuple(to_python(page.rows, flow, kind, formats.value()),
                          more ? std::optional(page.rows.back().serial + 1) : std::nullopt, reasons);
}

void translate(std::exception_ptr thrown) {
    try {
        std::rethrow_exception(std::move(thrown));
    } catch (const BadInput& error) {
        PyErr_SetString(PyExc_ValueError, error.what());
    } catch (const client::AreasLacking& error) {
        PyErr_SetString(PyExc_ConnectionError, error.what());
    } catch (const Closed& error) {
        PyErr_SetString(PyExc_ConnectionError, error.what());
    } catch (const std::future_error&) {
        PyErr_SetString(PyExc_ConnectionError, Closed().what());
    }
}

}  // namespace

PYBIND11_MODULE(_native, module) {
    py::register_local_exception_translator(translate);
    Py_AtExit(close_sessions);
    module.attr("__version__") = PUNCTUAL_VERSION;
    bind_reading(module);
    bind_device(module);
    py::enum_<RowKind>(module, "RowKind")
        .value("arrival", RowKind::arrival)
        .value("status", RowKind::status)
        .value("command", RowKind::command);
    py::enum_<NameKind>(module, "NameKind")
        .value("flow", NameKind::flow)
        .value("past_flow", NameKind::past_flow)
        .value("any", NameKind::any);
    module.def("connect_areas", connect_areas)
        .def("close", close_all)
        .def("split_name", split)
        .def("locate", locate)
        .def("events", events, py::keep_alive<0, 1>());
    py::class_<Events>(module, "Events")
        .def("__iter__", [](const py::object& self) { return self; })
        .def("__next__", &Events::next);
    py::class_<Sent>(module, "Sent").def("done", &Sent::done).def("wait", &Sent::wait);
    py::class_<Session, SessionHolder>(module, "Session")
        .def(py::init(&connect))
        .def_readonly("area", &Session::area)
        .def("observes", [](const Session& session) { return session.role == ControllerRole::observer; })
        .def("why_unanswered", why_unanswered)
        .def("is_dialling", is_dialling)
        .def("unopened", [](Session& session) { return ask(session, [](Connection& to) { return to.unopened(); }); })
        .def("flows", flows)
        .def("flow", flow)
        .def("status", status)
        .def("gateways", gateways)
        .def("subscribe", subscribe)
        .def("late_readings", [](Session& session) { return session.inbox.losses().late_readings; })
        .def("lost_changes", [](Session& session) { return session.inbox.losses().lost_changes; })
        .def("open_valve", &on_valve<&Connection::open_valve>)
        .def("close_valve", &on_valve<&Connection::close_valve>)
        .def("take_over", &on_valve<&Connection::take_over>)
        .def("repeat_position", &on_valve<&Connection::repeat_position>)
        .def("send", send, py::keep_alive<0, 1>())
        .def("report_refusal",
             [](Session& session, const std::string& detail) {
                 perform(session, [&](Connection& to) { to.plant.report_refusal(detail); });
             })
        .def("history", history);
}

}  // namespace punctual::python
