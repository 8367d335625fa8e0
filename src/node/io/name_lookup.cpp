// The C library's resolver cannot hold its sockets to a link. So it is told that its servers are ports of
// ours on loopback, and we pass its questions on.
#include "node/io/name_lookup.h"

#include <poll.h>
#include <resolv.h>

#include <array>
#include <vector>

#include "base/descriptor.h"
#include "base/detached.h"
#include "node/io/cellular_fence.h"
#include "node/io/socket_address.h"
#include "node/io/socket_options.h"

namespace sidelink::node {
namespace {

constexpr int kWaitMs = 5;

// Stands between the resolver and one name server.
class GoBetween {
 public:
  static Result<GoBetween> open(const SocketAddress& server, unsigned link) {
    GoBetween made;
    made.near_ = open_socket(AF_INET);
    made.far_ = open_socket(server.any.sa_family);
    socklen_t size = sizeof made.port_.v4;
    if (bind(made.near_.get(), &made.port_.any, size) != 0 ||
        getsockname(made.near_.get(), &made.port_.any, &size) != 0 ||
        !set_option(made.far_, SOL_SOCKET, SO_BINDTOIFINDEX, link) ||
        connect(made.far_.get(), &server.any, sizeof server) != 0)
      return fail("the name server {} cannot be asked: {}", ip_to_string(from_socket_address(server)),
                  last_error());
    return made;
  }

  const sockaddr_in& port() const { return port_.v4; }
  std::array<pollfd, 2> waits() const { return {{{near_.get(), POLLIN}, {far_.get(), POLLIN}}}; }

  void pass_on() {
    std::array<uint8_t, 8192> message;
    socklen_t size = sizeof asker_;
    if (const ssize_t count = recvfrom(near_.get(), message.data(), message.size(), 0, &asker_.any, &size);
        count > 0 && send(far_.get(), message.data(), count, 0) < 0)
      return give_up();
    if (const ssize_t count = recv(far_.get(), message.data(), message.size(), 0); count > 0)
      sendto(near_.get(), message.data(), count, 0, &asker_.any, sizeof asker_.v4);
    else if (count < 0 && errno != EAGAIN && far_)
      give_up();
  }

 private:
  // An empty answer sends the resolver on to its next server at once, and so does a closed port.
  void give_up() {
    sendto(near_.get(), "", 0, 0, &asker_.any, sizeof asker_.v4);
    near_ = Descriptor();
    far_ = Descriptor();
  }

  Descriptor near_;
  Descriptor far_;
  SocketAddress port_{.v4 = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}}};
  SocketAddress asker_{};
};

struct Detour {
  std::vector<GoBetween> go_betweens;
  Result<> all_asked;
};

// Each thread has a resolver of its own, which keeps what its program has changed.
Detour divert_resolver() {
  Detour detour;
  for (int index = 0, count = res_init() == 0 ? _res.nscount : 0; index < count; ++index) {
    sockaddr_in& listed = _res.nsaddr_list[index];
    const sockaddr_in6* ipv6 = listed.sin_family == 0 ? _res._u._ext.nsaddrs[index] : nullptr;
    const SocketAddress server = ipv6 != nullptr ? SocketAddress{.v6 = *ipv6} : SocketAddress{.v4 = listed};
    const Result<unsigned> link =
        way_to_name_server(from_socket_address(server), ipv6 != nullptr ? ipv6->sin6_scope_id : 0);
    if (link && *link == 0) continue;
    if (Result<GoBetween> made = link.and_then([&](unsigned way) { return GoBetween::open(server, way); })) {
      listed = detour.go_betweens.emplace_back(std::move(*made)).port();
      _res.options = (_res.options | RES_IGNTC) & ~RES_USEVC;  // only datagrams are passed on
    } else {
      listed = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};  // nothing can listen on port 0
      detour.all_asked = fail(made.error());
    }
  }
  return detour;
}

}  // namespace

// A silent name server holds getaddrinfo() for many seconds, and nothing can interrupt that.
Result<Places> look_up(const std::string& host, const std::string& port, const std::stop_token& stop) try {
  const auto diverted = std::make_shared<std::promise<Detour>>();
  std::future<Detour> coming = diverted->get_future();
  auto answer = run_detached([host, port, diverted]() -> Result<Places> {
    diverted->set_value(divert_resolver());
    const addrinfo hints{.ai_socktype = SOCK_STREAM};
    addrinfo* found = nullptr;
    const int error = getaddrinfo(host.c_str(), port.c_str(), &hints, &found);
    if (error != 0) return fail("{}", gai_strerror(error));
    return Places(found, freeaddrinfo);
  });
  Detour detour;
  for (std::vector<pollfd> waits; !stop.stop_requested(); waits.clear()) {
    const bool done = answer.wait_for(0s) == std::future_status::ready;
    if (coming.valid() && coming.wait_for(0s) == std::future_status::ready) detour = coming.get();
    if (done) {
      Result<Places> places = answer.get();
      if (places || detour.all_asked) return places;
      return fail("{}: give the camera's address, or put its name in /etc/hosts",
                  detour.all_asked.error().message);
    }
    for (GoBetween& each : detour.go_betweens) {
      each.pass_on();
      std::ranges::copy(each.waits(), std::back_inserter(waits));
    }
    poll(waits.data(), waits.size(), kWaitMs);
  }
  return fail("the search was stopped");
} catch (const std::system_error& error) {
  return fail("{}", error.what());
}

}  // namespace sidelink::node
