#include "punctual/live/gateway/scrape_server.hpp"

#include <fcntl.h>
#include <fmt/core.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <list>
#include <thread>

#include "punctual/host/log_line.hpp"

namespace punctual::live {
namespace {

namespace http = boost::beast::http;
using boost::asio::ip::tcp;
using Error = boost::system::error_code;

constexpr std::size_t most_request_bytes = 16384;

/// One request and its answer. Only the header is read: Beast sets no limit on a body's chunk lines and trailers.
struct Exchange {
    explicit Exchange(tcp::socket accepted) : socket(std::move(accepted)) {}

    tcp::socket socket;
    boost::beast::flat_buffer buffer{most_request_bytes};
    http::request_parser<http::empty_body> parser;
    http::response<http::string_body> response;
};

/// A restart replaces the program, and the new one must be able to listen here.
void close_on_exec(int socket) { fcntl(socket, F_SETFD, FD_CLOEXEC); }

}  // namespace

class ScrapeServer::Parts {
public:
    Parts(const net::Endpoint& endpoint, std::function<std::string()> text)
        : acceptor_(context_, *tcp::resolver(context_).resolve(endpoint.host, std::to_string(endpoint.port)).begin()),
          text_(std::move(text)) {
        close_on_exec(acceptor_.native_handle());
        accept();
        thread_ = std::jthread([this](const std::stop_token& stop) {
            const std::stop_callback on_stop(stop, [this] { context_.stop(); });
            while (!context_.stopped()) {
                try {
                    context_.run();
                } catch (const std::exception& error) {
                    // Its handler has let go of the connection, which closes it.
                    host::log_line(fmt::format("a request for metrics failed: {}", error.what()));
                }
            }
        });
    }

private:
    void accept() {
        acceptor_.async_accept([this](Error error, tcp::socket socket) {
            // An error is most likely a lack of descriptors: don't spin.
            pause_.expires_after(std::chrono::milliseconds(error ? 100 : 0));
            pause_.async_wait([this](Error /*error*/) { accept(); });
            if (!error) serve(std::move(socket));
        });
    }

    void serve(tcp::socket socket) {
        close_on_exec(socket.native_handle());
        open_.remove_if([](const auto& exchange) { return exchange.expired(); });
        if (open_.size() == most_connections) {
            Error ignored;
            open_.front().lock()->socket.close(ignored);
            open_.pop_front();
        }
        const auto exchange = std::make_shared<Exchange>(std::move(socket));
        open_.push_back(exchange);
        http::async_read_header(exchange->socket, exchange->buffer, exchange->parser,
                                [this, exchange](Error error, std::size_t /*bytes*/) {
                                    if (!error) answer(exchange);
                                });
    }

    void answer(const std::shared_ptr<Exchange>& exchange) {
        auto& [socket, buffer, parser, response] = *exchange;
        const auto& request = parser.get();
        const bool scrapes =
            request.method() == http::verb::get && request.target().substr(0, request.target().find('?')) == "/metrics";
        response.result(scrapes ? http::status::ok : http::status::not_found);
        response.set(http::field::content_type, "text/plain; version=0.0.4; charset=utf-8");
        response.keep_alive(false);
        response.body() = scrapes ? text_() : "Only GET /metrics is served here.\n";
        response.prepare_payload();
        http::async_write(socket, response, [exchange](Error /*error*/, std::size_t /*bytes*/) {});
    }

    boost::asio::io_context context_;
    tcp::acceptor acceptor_;
    boost::asio::steady_timer pause_{context_};
    std::function<std::string()> text_;
    std::list<std::weak_ptr<Exchange>> open_;
    std::jthread thread_;
};

ScrapeServer::ScrapeServer(const net::Endpoint& endpoint, std::function<std::string()> text) {
    try {
        parts_ = std::make_unique<Parts>(endpoint, std::move(text));
    } catch (const boost::system::system_error& error) {
        throw std::runtime_error(
            fmt::format("cannot serve metrics on {}: {}", to_string(endpoint), error.code().message()));
    }
}

ScrapeServer::~ScrapeServer() = default;

}  // namespace punctual::live
