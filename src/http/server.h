// An HTTP/1.1 server, with or without TLS, that no client can hold up. One thread moves the bytes of all
// connections, and only a request that has arrived whole takes one of the threads that answer. It knows
// nothing of paths.
#pragma once

#include <openssl/ssl.h>

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/address.h"
#include "base/result.h"
#include "base/time.h"

namespace sidelink::http {

inline constexpr size_t kHeaderBytesMax = 8192;
inline constexpr size_t kConnectionsMax = 256;  // one more ends the one that has waited longest for a request
inline constexpr Duration kRequestTimeMax = 5s;  // from connecting, or the last answer, to a whole request
inline constexpr Duration kAnswerTimeMax = 60s;  // for the client to take an answer

struct Request {
  std::string method;  // HEAD comes as GET
  std::string path;    // without its query
  std::string host;
  std::string body;
  Address peer;
  Address local;                      // that the peer connected to
  const X509* certificate = nullptr;  // the client's
  Duration waited{};                  // unread in the socket, as while this process was paused
  std::string query;                  // with its question mark
  std::string authorization{};
};

struct Response {
  int status = 200;
  std::string body;
  std::string type = "application/json";
  std::vector<std::pair<std::string, std::string>> headers{};
};

// From this machine, and for a name of it. A page of another site can have its own name lead to 127.0.0.1.
bool is_local(const Request& request);

class Server {
 public:
  struct Options {
    Address listen;
    size_t body_bytes_max = 0;
    size_t threads = 4;  // that call `answer`
    std::function<Response(const Request&)> answer;
    std::function<Response(int status, const std::string& reason)> refuse;  // words a refusal; must not block
    std::function<void(SSL_CTX&)> set_up_tls;                               // none: plain HTTP
    std::function<void()> on_thread_start;
    // Asked of each connection, and again before each answer. One that fails is sent nothing but a reset.
    std::function<bool(int socket, const Address& peer, const Address& local)> admits;
  };

  static Result<std::unique_ptr<Server>> open(Options options);
  // Waits only for the answers that are being made, and a moment for their clients to take them.
  ~Server();

  Address address() const;
  Duration cpu_time() const;  // of all its threads

 private:
  struct State;
  explicit Server(std::unique_ptr<State> state);
  std::unique_ptr<State> state_;
};

}  // namespace sidelink::http
