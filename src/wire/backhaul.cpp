#include "wire/backhaul.h"

#include "wire/fields.h"
#include "wire/seal.h"

namespace sidelink::wire {

std::optional<BackhaulDatagram> parse_backhaul(ByteView datagram) {
  const std::optional<Kind> kind = kind_of(datagram);
  if (!kind || !is_backhaul(*kind)) return {};
  ByteReader in(datagram.subspan(1));
  BackhaulDatagram parsed{.kind = *kind, .from = in.get<SiteId>()};
  if (*kind == Kind::kBackhaul) {
    parsed.link = in.get<uint16_t>();
    parsed.counter = in.get<uint32_t>();
  }
  if (in.remaining() <= kTagBytes) return {};
  parsed.header = datagram.first(datagram.size() - in.remaining());
  parsed.body = in.get_rest();
  return parsed;
}

Bytes begin_backhaul(const BackhaulDatagram& header) {
  Bytes bytes;
  bytes.reserve(header.body.size() + 32);
  ByteWriter out(bytes);
  out.put(first_byte(header.kind));
  out.put(header.from);
  if (header.kind == Kind::kBackhaul) {
    out.put(header.link);
    out.put(header.counter);
  }
  return bytes;
}

LinkStatus get_link_status(ByteReader& in) {
  LinkStatus status{.link_heard = in.get<uint16_t>()};
  get_flags(in, status.answer_wanted);
  return status;
}

void put_link_status(ByteWriter& out, const LinkStatus& status) {
  out.put(status.link_heard);
  put_flags(out, status.answer_wanted);
}

}  // namespace sidelink::wire
