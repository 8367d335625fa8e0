// Notices two live processes with one relay's identity. A restart gives way to a new process once; twins are
// heard from by turns, again and again.
#pragma once

#include <map>
#include <vector>

#include "base/address.h"
#include "base/ids.h"
#include "base/time.h"

namespace sidelink::relay {

struct Twins {
  SiteId site{};
  Address one;  // where each sends from, which may be the same
  Address other;

  friend bool operator==(const Twins&, const Twins&) = default;
};

class TwinDetector {
 public:
  // Something authentic came from that run of a site's relay.
  void note(SiteId site, WriterId process, const Address& from, Instant now);
  std::vector<Twins> twins(Instant now) const;

 private:
  struct Process {
    WriterId name{};
    Address from;
  };
  struct Site {
    std::vector<Process> processes;  // the one heard last is last
    int returns = 0;                 // to a process that another had followed, with no long gap between them
    Instant returned = kLongAgo;
  };

  std::map<SiteId, Site> sites_;
};

}  // namespace sidelink::relay
