#include "http/server.h"

#include <fcntl.h>
#include <netinet/tcp.h>

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ip/v6_only.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/ssl.hpp>
#include <list>
#include <optional>
#include <regex>
#include <thread>

namespace sidelink::http {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
using asio::ip::tcp;
using boost::system::error_code;

// A client has this long to read a last answer before its connection is reset.
constexpr Duration kFarewell = 1s;

constexpr Duration kAcceptRetryGap = 100ms;

class Connection;

struct Shared {
  Server::Options options;
  asio::ssl::context tls{asio::ssl::context::tls_server};
  std::list<std::weak_ptr<Connection>> connections;  // by when each began to wait for its request
  bool stopping = false;
  asio::io_context network{1};
  asio::io_context answering;
};

Address address_of(const tcp::endpoint& endpoint) {
  const asio::ip::address ip = endpoint.address();
  const auto v6 = ip.is_v6() ? ip.to_v6() : make_address_v6(asio::ip::v4_mapped, ip.to_v4());
  return {v6.to_bytes(), endpoint.port()};
}

// It lives for as long as an operation of its own is under way. All but Options::answer runs on the network's
// thread.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(Shared& shared, tcp::socket socket)
      : shared_(shared), socket_(std::move(socket)), timer_(shared.network) {}
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;
  ~Connection() { shared_.connections.erase(place_); }

  void start() {
    place_ = shared_.connections.insert(shared_.connections.end(), weak_from_this());
    error_code ignored;
    socket_.set_option(tcp::no_delay(true), ignored);
    peer_ = address_of(socket_.remote_endpoint(ignored));
    local_ = address_of(socket_.local_endpoint(ignored));
    if (!admit()) return;
    allow(kRequestTimeMax);
    if (!shared_.options.set_up_tls) return read();
    tls_.emplace(socket_, shared_.tls);
    tls_->async_handshake(asio::ssl::stream_base::server, [self = shared_from_this()](error_code error) {
      error ? self->linger() : self->read();
    });
  }

  bool is_open() const { return socket_.is_open(); }
  bool answering() const { return answering_; }

  void close() {
    error_code ignored;
    socket_.close(ignored);
  }

  void allow(Duration span) {
    timer_.expires_after(span);
    timer_.async_wait([weak = weak_from_this()](error_code error) {
      const std::shared_ptr<Connection> self = weak.lock();
      if (self && !error) self->close();
    });
  }

 private:
  using Done = std::function<void(error_code, size_t)>;

  bool admit() {
    if (!shared_.options.admits || shared_.options.admits(socket_.native_handle(), peer_, local_))
      return true;
    error_code ignored;
    socket_.set_option(tcp::socket::linger(true, 0), ignored);
    close();
    return false;
  }

  void read() {
    parser_.emplace();
    parser_->header_limit(kHeaderBytesMax);
    parser_->body_limit(shared_.options.body_bytes_max);
    // Read with the header, a body that is declared too long would go unnoticed.
    Done done = [self = shared_from_this()](error_code error, size_t) {
      error ? self->on_bad_request(error) : self->read_body();
    };
    tls_ ? beast::http::async_read_header(*tls_, buffer_, *parser_, std::move(done))
         : beast::http::async_read_header(socket_, buffer_, *parser_, std::move(done));
  }

  void read_body() {
    if (parser_->chunked() || parser_->get().count(beast::http::field::content_encoding) != 0)
      return refuse(411, "send the body as it is, with a Content-Length");
    Done done = [self = shared_from_this()](error_code error, size_t) {
      error ? self->on_bad_request(error) : self->hand_over();
    };
    tls_ ? beast::http::async_read(*tls_, buffer_, *parser_, std::move(done))
         : beast::http::async_read(socket_, buffer_, *parser_, std::move(done));
  }

  void on_bad_request(error_code error) {
    using Fault = beast::http::error;
    if (error == Fault::header_limit)
      return refuse(431, fmt::format("the header is over {} bytes", kHeaderBytesMax));
    if (error == Fault::body_limit)
      return refuse(413, fmt::format("the body is over {} bytes", shared_.options.body_bytes_max));
    if (error.category() == make_error_code(Fault::bad_method).category() && error != Fault::end_of_stream)
      refuse(400, "the request is malformed");
  }

  void refuse(int status, const std::string& reason) {
    write(shared_.options.refuse(status, reason), false, false);
  }

  Duration time_unread() {
    tcp_info info{};
    socklen_t size = sizeof info;
    if (getsockopt(socket_.native_handle(), IPPROTO_TCP, TCP_INFO, &info, &size) != 0) return {};
    return std::chrono::milliseconds(info.tcpi_last_data_recv);
  }

  void hand_over() {
    if (shared_.stopping || !admit()) return;
    answering_ = true;
    timer_.cancel();
    auto message = parser_->release();
    const bool head = message.method() == beast::http::verb::head;
    const std::string_view target = message.target();
    const size_t path_size = std::min(target.find('?'), target.size());
    Request request{head ? "GET" : std::string(message.method_string()),
                    std::string(target.substr(0, path_size)),
                    std::string(message[beast::http::field::host]),
                    std::move(message.body()),
                    peer_,
                    local_,
                    tls_ ? SSL_get0_peer_certificate(tls_->native_handle()) : nullptr,
                    time_unread(),
                    std::string(target.substr(path_size)),
                    std::string(message[beast::http::field::authorization])};
    asio::post(shared_.answering, [self = shared_from_this(), request = std::move(request), head,
                                   keep_alive = message.keep_alive(),
                                   work = asio::make_work_guard(shared_.network)]() mutable {
      Response response = self->answer(request);
      asio::io_context& network = self->shared_.network;
      asio::post(network, [self = std::move(self), response = std::move(response), head,
                           keep_alive]() mutable { self->write(std::move(response), keep_alive, head); });
    });
  }

  Response answer(const Request& request) const {
    try {
      return shared_.options.answer(request);
    } catch (const std::exception& failure) {
      return shared_.options.refuse(500, failure.what());
    }
  }

  void write(Response response, bool keep_alive, bool head) {
    response_.emplace(static_cast<beast::http::status>(response.status), 11, std::move(response.body));
    response_->set(beast::http::field::content_type, response.type);
    // Another site could otherwise frame a page of ours, and have its buttons clicked unseen.
    response_->set(beast::http::field::x_frame_options, "DENY");
    for (const auto& [name, value] : response.headers) response_->set(name, value);
    response_->keep_alive(keep_alive);
    response_->prepare_payload();
    if (head) response_->body().clear();
    allow(shared_.stopping ? kFarewell : kAnswerTimeMax);
    Done done = [self = shared_from_this(), keep_alive](error_code error, size_t) {
      self->answering_ = false;
      self->response_.reset();
      if (error || self->shared_.stopping) return;
      keep_alive ? self->await_next() : self->linger();
    };
    tls_ ? beast::http::async_write(*tls_, *response_, std::move(done))
         : beast::http::async_write(socket_, *response_, std::move(done));
  }

  void await_next() {
    shared_.connections.splice(shared_.connections.end(), shared_.connections, place_);
    allow(kRequestTimeMax);
    read();
  }

  // Closing with unread input would reset the connection, and the client could lose what it was last told.
  void linger() {
    error_code ignored;
    socket_.shutdown(tcp::socket::shutdown_send, ignored);
    allow(kFarewell);
    discard();
  }

  void discard() {
    buffer_.clear();
    socket_.async_read_some(buffer_.prepare(kHeaderBytesMax),
                            [self = shared_from_this()](error_code error, size_t) {
                              if (!error) self->discard();
                            });
  }

  Shared& shared_;
  tcp::socket socket_;
  std::optional<beast::ssl_stream<tcp::socket&>> tls_;
  asio::steady_timer timer_;
  std::list<std::weak_ptr<Connection>>::iterator place_;
  Address peer_;
  Address local_;
  bool answering_ = false;
  beast::flat_buffer buffer_;
  std::optional<beast::http::request_parser<beast::http::string_body>> parser_;
  std::optional<beast::http::response<beast::http::string_body>> response_;
};

}  // namespace

struct Server::State : Shared {
  ~State() { answering_work.reset(); }  // also if only some of the threads could be started

  void accept() {
    acceptor.async_accept([this](error_code error, tcp::socket socket) {
      if (stopping) return;
      if (error) {
        retry.expires_after(kAcceptRetryGap);
        return retry.async_wait([this](error_code) { accept(); });
      }
      fcntl(socket.native_handle(), F_SETFD, FD_CLOEXEC);
      if (make_room()) std::make_shared<Connection>(*this, std::move(socket))->start();
      accept();
    });
  }

  bool make_room() {
    size_t open = 0;
    std::shared_ptr<Connection> idlest;
    for (const std::weak_ptr<Connection>& each : connections) {
      const std::shared_ptr<Connection> connection = each.lock();
      if (!connection->is_open()) continue;
      ++open;
      if (!idlest && !connection->answering()) idlest = connection;
    }
    if (open < kConnectionsMax) return true;
    if (idlest) idlest->close();
    return idlest != nullptr;
  }

  void stop() {
    stopping = true;
    error_code ignored;
    acceptor.close(ignored);
    retry.cancel();
    for (const std::weak_ptr<Connection>& each : connections) {
      const std::shared_ptr<Connection> connection = each.lock();
      connection->answering() ? connection->allow(kFarewell) : connection->close();
    }
  }

  std::jthread run(asio::io_context& context) {
    return std::jthread([this, &context] {
      if (options.on_thread_start) options.on_thread_start();
      context.run();
    });
  }

  tcp::acceptor acceptor{network};
  asio::steady_timer retry{network};
  Address address;
  asio::executor_work_guard<asio::io_context::executor_type> answering_work{answering.get_executor()};
  std::vector<std::jthread> answering_threads;
  std::jthread network_thread;
};

Result<std::unique_ptr<Server>> Server::open(Options options) try {
  auto state = std::make_unique<State>();
  state->options = std::move(options);
  if (state->options.set_up_tls) state->options.set_up_tls(*state->tls.native_handle());

  const Address& listen = state->options.listen;
  const asio::ip::address_v6 ip(listen.ip);
  const tcp::endpoint endpoint = ip.is_v4_mapped()
                                     ? tcp::endpoint(make_address_v4(asio::ip::v4_mapped, ip), listen.port)
                                     : tcp::endpoint(ip, listen.port);
  tcp::acceptor& acceptor = state->acceptor;
  error_code error;
  if (acceptor.open(endpoint.protocol(), error) ||
      acceptor.set_option(tcp::acceptor::reuse_address(true), error) ||
      (!ip.is_v4_mapped() && acceptor.set_option(asio::ip::v6_only(false), error)) ||
      acceptor.bind(endpoint, error) || acceptor.listen(SOMAXCONN, error))
    return fail("{}: {}", to_string(listen), error.message());
  fcntl(acceptor.native_handle(), F_SETFD, FD_CLOEXEC);
  state->address = {listen.ip, acceptor.local_endpoint().port()};

  state->accept();
  for (size_t count = 0; count < state->options.threads; ++count)
    state->answering_threads.push_back(state->run(state->answering));
  state->network_thread = state->run(state->network);
  return std::unique_ptr<Server>(new Server(std::move(state)));
} catch (const boost::system::system_error& error) {
  return fail("{}", error.what());
}

Server::Server(std::unique_ptr<State> state) : state_(std::move(state)) {}

Server::~Server() {
  asio::post(state_->network, [&state = *state_] { state.stop(); });
  state_->network_thread.join();
}

Address Server::address() const { return state_->address; }

Duration Server::cpu_time() const {
  const auto time_of = [](std::jthread& thread) {
    clockid_t clock{};
    timespec time{};
    if (pthread_getcpuclockid(thread.native_handle(), &clock) == 0) clock_gettime(clock, &time);
    return std::chrono::duration_cast<Duration>(time.tv_sec * 1s + time.tv_nsec * 1ns);
  };
  Duration sum = time_of(state_->network_thread);
  for (std::jthread& thread : state_->answering_threads) sum += time_of(thread);
  return sum;
}

bool is_local(const Request& request) {
  // A car in a library may outlive the static objects.
  static const auto& loopback_host = *new std::regex(R"((localhost|127(\.\d+){3}|\[::1\])(:\d+)?)");
  return is_loopback(request.peer) && request.host.size() < 64 &&
         std::regex_match(request.host, loopback_host);
}

}  // namespace sidelink::http
