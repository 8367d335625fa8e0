// The C library's resolver cannot hold its sockets to a link. So it is told that its servers are ports of
// ours on loopback, and we pass its questions on.
#include "node/io/name_lookup.h"

#include <arpa/inet.h>
#include <netdb.h>
#include <poll.h>
#include <resolv.h>

#include <array>
#include <cstring>
#include <fstream>
#include <sstream>
#include <vector>

#include "base/descriptor.h"
#include "base/detached.h"
#include "node/io/cellular_fence.h"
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

// Gives 0, or the error of getaddrinfo().
int add_places(const std::string& host, const std::string& port, int flags, Places& places) {
  const addrinfo hints{.ai_flags = flags, .ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (const int error = getaddrinfo(host.c_str(), port.c_str(), &hints, &found); error != 0) return error;
  for (const addrinfo* each = found; each != nullptr; each = each->ai_next)
    std::memcpy(&places.emplace_back(), each->ai_addr, std::min<size_t>(each->ai_addrlen, sizeof places[0]));
  freeaddrinfo(found);
  return 0;
}

std::vector<std::string> listed_addresses(const std::string& host) {
  std::vector<std::string> addresses;
  std::ifstream file("/etc/hosts");
  for (std::string line; std::getline(file, line);) {
    std::istringstream words(line.substr(0, line.find('#')));
    std::string address;
    words >> address;
    for (std::string name; words >> name;)
      if (strcasecmp(name.c_str(), host.c_str()) == 0) addresses.push_back(address);
  }
  return addresses;
}

void add_addresses_in(ByteView answer, std::vector<std::string>& addresses) {
  const auto number_at = [&](size_t place) -> size_t { return answer[place] << 8 | answer[place + 1]; };
  if (answer.size() < NS_HFIXEDSZ) return;
  const size_t questions = number_at(4), records = number_at(6);
  for (size_t index = 0, place = NS_HFIXEDSZ; index < questions + records; ++index) {
    const int name_bytes = dn_skipname(answer.data() + place, answer.data() + answer.size());
    const size_t head = place + name_bytes;
    place = head + (index < questions ? NS_QFIXEDSZ : NS_RRFIXEDSZ);
    if (name_bytes < 0 || place > answer.size()) return;
    if (index < questions) continue;
    const size_t type = number_at(head), bytes = number_at(place - 2);
    if (place + bytes > answer.size()) return;
    if (std::array<char, INET6_ADDRSTRLEN> text{};
        (type == ns_t_a && bytes == NS_INADDRSZ) || (type == ns_t_aaaa && bytes == NS_IN6ADDRSZ))
      addresses.emplace_back(
          inet_ntop(type == ns_t_a ? AF_INET : AF_INET6, &answer[place], text.data(), text.size()));
    place += bytes;
  }
}

std::vector<std::string> served_addresses(const std::string& host) {
  std::vector<std::string> addresses;
  for (const int type : {ns_t_a, ns_t_aaaa}) {
    std::array<uint8_t, 8192> answer{};
    const int size = res_search(host.c_str(), ns_c_in, type, answer.data(), answer.size());
    if (size < 0 && h_errno == TRY_AGAIN) break;
    add_addresses_in(ByteView(answer).first(std::clamp<int>(size, 0, answer.size())), addresses);
  }
  return addresses;
}

// getaddrinfo() may hand a name to another program, such as nscd or systemd's resolver, which no fence holds.
// So it gets only addresses, and the names that are sought by multicast.
Result<Places> find_places(const std::string& host, const std::string& port) {
  Places places;
  const bool by_multicast = host.ends_with(".local") || host.ends_with(".local.");
  const int error = add_places(host, port, by_multicast ? 0 : AI_NUMERICHOST, places);
  if (error == 0) return places;
  if (by_multicast || error != EAI_NONAME) return fail("{}", gai_strerror(error));
  std::vector<std::string> addresses = listed_addresses(host);
  if (addresses.empty()) addresses = served_addresses(host);
  for (const std::string& each : addresses) add_places(each, port, AI_NUMERICHOST, places);
  if (places.empty()) return fail("neither /etc/hosts nor a name server gave its address");
  return places;
}

}  // namespace

// A silent name server holds the resolver for many seconds, and nothing can interrupt that.
Result<Places> look_up(const std::string& host, const std::string& port, const std::stop_token& stop) try {
  const auto diverted = std::make_shared<std::promise<Detour>>();
  std::future<Detour> coming = diverted->get_future();
  auto answer = run_detached([host, port, diverted]() -> Result<Places> {
    diverted->set_value(divert_resolver());
    return find_places(host, port);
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
