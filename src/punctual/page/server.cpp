#include "punctual/page/server.hpp"

#include <fmt/format.h>
#include <httplib.h>
#include <poll.h>

#include <future>

#include "punctual/net/files.hpp"
#include "punctual/page/documents.hpp"
#include "punctual/page/link_documents.hpp"
#include "punctual/page/web_files.hpp"

namespace punctual::page {
namespace {

using httplib::Request;
using httplib::Response;

// With its charset named, httplib leaves a type uncompressed: its Brotli takes seconds over a large plant.
constexpr const char* json_type = "application/json; charset=utf-8";

const char* type_of(std::string_view name) {
    if (name.ends_with(".js")) return "text/javascript; charset=utf-8";
    return name.ends_with(".css") ? "text/css; charset=utf-8" : "text/html; charset=utf-8";
}

/// Another site can point a name of its own at this address, and so have a browser read the plant for it.
bool names_this_server(const std::string& host, const std::string& address) {
    static const std::regex own_name(R"((localhost|[0-9.]+|\[[0-9a-f:]+\])(:[0-9]+)?)");
    constexpr std::size_t longest_host = 260;
    return host.size() <= longest_host &&
           (std::regex_match(host, own_name) || host.substr(0, host.rfind(':')) == address);
}

/// Finds what a path asks for: an area of a complex, or else the whole source, or under /zoom/SECONDS/ a part of a long
/// record.
class Sources {
public:
    explicit Sources(Source& whole) : whole_(&whole) {}
    explicit Sources(const Front& front) : front_(&front) {}

    /// What every path begins with. It has one group.
    [[nodiscard]] std::string_view prefix() const {
        return front_ != nullptr ? "/([^/]{1,255})" : "(?:/zoom/([0-9]{1,9}))?";
    }

    /// Answers 404 if there is no such part.
    template <class Use>
    void use(const Request& request, Response& response, const Use& use) {
        if (front_ != nullptr || !request.matches[1].matched) {
            Source* source = front_ != nullptr ? area(request.matches[1], response) : whole_;
            if (source == nullptr) return;
            const std::scoped_lock lock(source->mutex);
            return use(*source);
        }
        if (!whole_->zoom) {
            response.status = 404;
            return;
        }
        const TrueTime around{std::chrono::seconds{std::stoll(request.matches[1])}};
        const std::scoped_lock lock(mutex_);
        if (!part_ || around != around_) part_ = whole_->zoom(around);
        around_ = around;
        use(*part_);
    }

private:
    Source* area(const std::string& name, Response& response) const {
        const auto found = std::ranges::find(front_->areas, name, &AreaSlot::name);
        const bool is_listed = found != front_->areas.end();
        const auto [source, trouble] = is_listed ? found->standing() : AreaSlot::Standing{};
        if (source != nullptr) return source;
        response.status = is_listed ? 503 : 404;
        if (is_listed) {
            response.set_header("Refresh", "2");
            response.set_content(fmt::format("{} has not answered yet.\n{}\n", name, trouble),
                                 "text/plain; charset=utf-8");
        }
        return nullptr;
    }

    Source* whole_ = nullptr;
    const Front* front_ = nullptr;
    std::mutex mutex_;
    TrueTime around_;
    std::unique_ptr<Source> part_;  ///< The last that was asked for.
};

void add_routes(httplib::Server& http, const std::shared_ptr<Sources>& sources) {
    const auto get = [&](std::string_view path, auto answer) {
        http.Get(fmt::format("{}/{}", sources->prefix(), path), [=](const Request& request, Response& response) {
            sources->use(request, response,
                         [&](const Source& source) { answer(source, request.matches[2], response); });
        });
    };
    get("plant.json", [](const Source& source, const std::string&, Response& response) {
        response.set_content(plant_document(source), json_type);
    });
    get(R"(moment/(newest|[0-9]{1,12})\.json)", [](const Source& source, const std::string& step, Response& response) {
        response.set_content(moment_document(source, step == "newest" ? std::nullopt : std::optional{std::stoll(step)}),
                             json_type);
    });
    get(R"(flow/([0-9]{1,9})\.json)", [](const Source& source, const std::string& place, Response& response) {
        const std::size_t flow = std::stoul(place);
        if (flow < source.board.directory().flows.size())
            return response.set_content(flow_document(source, flow), json_type);
        response.status = 404;
    });
    const std::string links = fmt::format("{}/{}", sources->prefix(), R"(links/([0-9]{1,12})(?:/([0-9]{1,9}))?\.json)");
    http.Get(links, [sources](const Request& request, Response& response) {
        const auto device = request.matches[3].matched ? std::optional(std::stoul(request.matches[3])) : std::nullopt;
        std::function<std::string()> document;
        sources->use(request, response, [&](const Source& source) {
            if (device < source.board.directory().devices.size())
                document = links_document(source.board, std::stoll(request.matches[2]), device);
        });
        if (document) return response.set_content(document(), json_type);
        response.status = 404;
    });
    // These too wait for their part to be made: a browser has more patience with them than the page has with a
    // document.
    for (const WebFile& file : web_files()) {
        get(file.name == "index.html" ? "" : file.name, [&file](const Source&, const std::string&, Response& response) {
            response.set_content(file.text.data(), file.text.size(), type_of(file.name));
        });
    }
}

void add_front_routes(httplib::Server& http, const Front& front) {
    http.Get(R"(/complex\.json)",
             [&front](const Request&, Response& response) { response.set_content(front_document(front), json_type); });
    for (const WebFile& file : web_files()) {
        http.Get(fmt::format("/{}", file.name == "front.html" ? "" : file.name),
                 [&file](const Request&, Response& response) {
                     response.set_content(file.text.data(), file.text.size(), type_of(file.name));
                 });
    }
}

/// A connection that fails once its request has grown too long, or has taken too long.
class BoundedStream final : public httplib::Stream {
public:
    explicit BoundedStream(socket_t socket) : socket_(socket) {}

    [[nodiscard]] bool is_readable() const override {
        const auto left = std::chrono::ceil<std::chrono::milliseconds>(until_ - std::chrono::steady_clock::now());
        pollfd wanted{.fd = socket_, .events = POLLIN};
        return room_ > 0 && left > 0ms && poll(&wanted, 1, static_cast<int>(left.count())) > 0;
    }
    [[nodiscard]] bool is_writable() const override { return true; }
    ssize_t read(char* bytes, std::size_t size) override {
        const ssize_t count = is_readable() ? recv(socket_, bytes, std::min(size, room_), 0) : -1;
        if (count > 0) room_ -= static_cast<std::size_t>(count);
        return count;
    }
    /// httplib has given the socket a time limit for this.
    ssize_t write(const char* bytes, std::size_t size) override { return send(socket_, bytes, size, MSG_NOSIGNAL); }
    void get_remote_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}
    void get_local_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}
    [[nodiscard]] socket_t socket() const override { return socket_; }

private:
    socket_t socket_;
    std::size_t room_ = 65536;
    std::chrono::steady_clock::time_point until_ = std::chrono::steady_clock::now() + 2s;
};

/// httplib limits neither the number of header lines, nor a line that it is still reading, nor the ranges asked for.
/// It also leaves the body of a refused request unread, and would take it for the next. So a connection has just one.
class BoundedServer final : public httplib::Server {
    bool process_and_close_socket(socket_t socket) override {
        const net::Descriptor closing(socket);
        BoundedStream stream(socket);
        bool closed = false;
        try {
            // A large plant's documents take tens of megabytes to make, and malloc would keep that much for each
            // thread of the pool. A thread that ends leaves its memory to the next.
            const auto serve = [&] {
                return process_request(stream, true, closed, [](Request& request) { request.ranges.clear(); });
            };
            const bool served = std::async(std::launch::async, serve).get();
            // To close with input unread would reset the connection, and the answer could be lost.
            shutdown(socket, SHUT_WR);
            for (std::array<char, 4096> unread{}; stream.read(unread.data(), unread.size()) > 0;) continue;
            return served;
        } catch (const std::exception&) {
            return false;
        }
    }
};

}  // namespace

struct Server::Parts {
    BoundedServer http;
    std::uint16_t port = 0;
    std::future<bool> serving;
};

Server::Server(Source& source, const std::string& address, std::uint16_t port) : parts_(std::make_unique<Parts>()) {
    add_routes(parts_->http, std::make_shared<Sources>(source));
    listen(address, port);
}

Server::Server(const Front& front, const std::string& address, std::uint16_t port) : parts_(std::make_unique<Parts>()) {
    add_front_routes(parts_->http, front);
    add_routes(parts_->http, std::make_shared<Sources>(front));
    listen(address, port);
}

void Server::listen(const std::string& address, std::uint16_t port) {
    httplib::Server& http = parts_->http;
    http.set_payload_max_length(0);
    http.set_tcp_nodelay(true);
    // The default is SO_REUSEPORT, with which a second server would share the port and answer for another plant.
    http.set_socket_options([](socket_t socket) {
        const int on = 1;
        setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
    });
    http.set_default_headers({{"Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'"},
                              {"X-Content-Type-Options", "nosniff"},
                              {"Cache-Control", "no-store"}});
    http.set_pre_routing_handler([address](const Request& request, Response& response) {
        const bool reads = request.method == "GET" || request.method == "HEAD";
        if (reads && names_this_server(request.get_header_value("Host"), address))
            return httplib::Server::HandlerResponse::Unhandled;
        response.status = 403;
        response.set_content("This page can only be read, and only by its address or as localhost.\n", "text/plain");
        return httplib::Server::HandlerResponse::Handled;
    });
    const int bound = port == 0 ? http.bind_to_any_port(address) : http.bind_to_port(address, port) ? port : -1;
    if (bound < 0)
        throw BadInput(fmt::format("cannot listen on {} port {}: choose another with --port", address, port));
    parts_->port = static_cast<std::uint16_t>(bound);
    parts_->serving = std::async(std::launch::async, [&http] { return http.listen_after_bind(); });
    // A stop that came before the server ran would be lost.
    while (!http.is_running() && parts_->serving.wait_for(1ms) != std::future_status::ready) continue;
}

Server::~Server() { parts_->http.stop(); }

std::uint16_t Server::port() const { return parts_->port; }

}  // namespace punctual::page
