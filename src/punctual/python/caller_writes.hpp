#pragma once

#include <atomic>
#include <mutex>
#include <thread>
#include <variant>

#include "punctual/bridge/write_queue.hpp"
#include "punctual/client/complex_client.hpp"
#include "punctual/net/files.hpp"

namespace punctual::python {

/// Whose credentials a caller's folder has, and with which rights. A renewal changes none of that. Throws BadInput
/// unless they are for the plant or complex that the folder `served` leads to.
std::vector<std::string> holders_in(const std::filesystem::path& folder, const std::filesystem::path& served);

/// One OPC UA caller's writes, sent with its own credential on a thread that never needs the GIL.
class CallerWrites {
public:
    struct Write {
        std::uint64_t number = 0;
        std::string area;
        std::string valve;
        std::vector<std::string> words;  ///< As `PayloadFormat::parse` takes them.
        bridge::Reception reception;
    };

    struct End {
        std::uint64_t write = 0;
        std::string_view kind;  ///< One of the words in `_writes.pyi`.
        std::string why;
    };

    /// A valve's last confirmed command.
    struct Position {
        std::string area;
        std::string valve;
        CommandId command{};
        Payload payload;
        std::vector<double> numbers;
        Instant issued;
        UtcTime date;
        Instant written;  ///< When the last write came that kept the valve there.
        bool is_kept_up = false;
    };

    using News = std::variant<End, Position>;

    /// `folder` is a plant's client's, or a complex's. Throws BadInput.
    explicit CallerWrites(const std::filesystem::path& folder);
    ~CallerWrites();
    CallerWrites(const CallerWrites&) = delete;
    CallerWrites& operator=(const CallerWrites&) = delete;

    void write(Write write);
    /// Waits until the gateways have its commands' rows, and gives the last news.
    std::vector<News> close();
    /// A new controller listens for about a second before it may take a valve.
    [[nodiscard]] bool has_listened() const { return has_listened_; }
    /// A descriptor that is readable while there is news.
    [[nodiscard]] int bell() const { return bell_.number(); }
    /// Throws what has ended the thread, if anything has.
    std::vector<News> take_news();

private:
    class Area;

    void serve(const std::vector<client::AreaAccess>& areas);
    void send();
    void tell(News news);

    net::Descriptor bell_;
    std::mutex mutex_;  ///< Guards the next two.
    std::vector<News> news_;
    std::exception_ptr failure_;
    std::atomic<bool> has_listened_ = false;
    net::Loop loop_;
    std::map<std::string, std::unique_ptr<Area>> areas_;  ///< Those in which the caller may command.
    net::Timer retry_{loop_, [this] { send(); }};
    std::thread thread_;
};

}  // namespace punctual::python
