// The cellular link. A modem's driver keeps its carrier when coverage goes, and the kernel goes on taking
// datagrams, so the link counts as up only while a relay has a route and the car's software has not said that
// there is no service. Each family of addresses has its own socket, since IPv4 may go by a translator.
#pragma once

#include "node/io/routes.h"
#include "node/io/udp_socket.h"

namespace sidelink::node {

class Modem final : public Port {
 public:
  // `translator` is the interface of its 464XLAT translator, if the config names one.
  static Result<std::unique_ptr<Modem>> open(const UdpOptions& options, const std::vector<Address>& relays,
                                             const std::string& translator = "");

  void set_relays(const std::vector<Address>& relays);
  void set_service(bool available) {
    service_ = available;
    looked_at_ = kLongAgo;
  }

  int descriptor() const override { return readable_.descriptor(); }
  Batch receive() override;
  void send(const Address& to, ByteView bytes, Instant send_by) override {
    send_billed(to, bytes, send_by, 0);
  }
  bool send_billed(const Address& to, ByteView bytes, Instant send_by, uint64_t ticket) override;
  void flush() override;
  std::span<const size_t> unsent() const override { return unsent_; }
  void take_fates(std::vector<Fate>& out) override;
  bool keeps_back() const override {
    return std::ranges::any_of(families_,
                               [](const Family& each) { return each.socket && each.socket->keeps_back(); });
  }
  Bearers bearers() const override { return {ipv4().bearer, families_[1].bearer, narrow_paths_}; }
  bool is_up() override;
  void look_at_network() override;
  PortCounters counters() const override;

  const std::string& trouble() const { return trouble_; }  // why it is not up, or that it is stuck
  bool stuck() const { return stuck_; }  // the kernel has held a datagram for it for a while

 private:
  struct Family {
    std::unique_ptr<UdpSocket> socket;  // none if the car is not to use this family, or cannot
    std::vector<Address> relays;
    size_t relay_tried = 0;
    std::optional<Address> reached;  // since the last look
    bool up = false;
    Bearer bearer;
    std::vector<size_t> places;  // in our queue, of what its socket has been given since the last flush
  };

  Modem(const UdpOptions& options, Routes routes);
  Family& ipv4() { return families_[0]; }
  const Family& ipv4() const { return families_[0]; }
  void set_mtu(const Address& relay, size_t PathMtu::*way, size_t mtu);
  std::string find_trouble();
  bool find_route(Family& family, const std::string& interface);
  bool find_translated_route();
  bool reaches(Family& family, const Address& relay, const std::string& interface);

  std::string interface_;
  Address bound_to_;
  std::string translator_;
  std::string translator_doubt_;  // why none was used at the last look, though there is one
  Routes routes_;
  DescriptorSet readable_;
  std::array<Family, 2> families_;  // IPv4 and IPv6
  size_t receiving_ = 0;            // whose turn it is
  size_t queued_ = 0;
  std::vector<size_t> refused_;  // since the last flush
  std::vector<size_t> unsent_;
  uint64_t refused_in_all_ = 0;
  bool service_ = true;
  decltype(Bearers::narrow_paths) narrow_paths_;
  Instant stuck_until_ = kLongAgo;
  bool stuck_ = false;
  bool up_ = true;
  std::string trouble_;
  Instant looked_at_ = kLongAgo;
};

}  // namespace sidelink::node
