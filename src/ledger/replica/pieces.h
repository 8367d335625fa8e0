// A page that is longer than a datagram. Each piece says where in the range it begins, and is true by itself.
// So the pieces of two replies to one request may be joined, and those before a lost one are of use.
#pragma once

#include <map>

#include "ledger/replica/message.h"

namespace sidelink::ledger {

// What is worth reading for the reply.
Listing listing_for(const ListRequest& request);
// Each piece is `heading` with a part of the page. What the request has no room for is left out.
std::vector<ListReply> cut_into_pieces(const ListRequest& request, const ListReply& heading, Page page);

// The first key past a page that is not empty, unless that is past all keys.
std::optional<RowKey> key_after(const Page& page, Level level);

class JoinedPieces {
 public:
  explicit JoinedPieces(const RowKey& first) : next_(first) {}

  void add(ListReply piece);
  bool begun() const { return begun_; }
  bool ended() const { return ended_; }
  Page take() { return std::move(page_); }  // as far as the first gap

 private:
  RowKey next_;
  std::map<RowKey, ListReply> early_;
  Page page_;
  bool begun_ = false;
  bool ended_ = false;
};

}  // namespace sidelink::ledger
