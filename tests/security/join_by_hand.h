// Joins the street's sender as a member with altered software would, and keeps what it is told.
#pragma once

#include "support/street.h"
#include "wire/joining.h"
#include "wire/noise.h"

namespace sidelink::test {

struct JoinAttempt {
  wire::Initiator initiator;
  Datagram datagram;
};

// Waits for the next offer, and answers it without sending the answer.
inline JoinAttempt prepare_join(Street& street, CarId car) {
  std::optional<wire::Offer> offer;
  const auto tap = std::exchange(street.after_delivery, [&](const Datagram& datagram) {
    if (datagram.kind() == wire::Kind::kOffer) offer = wire::parse_offer(datagram.bytes);
  });
  while (!offer) street.run(1ms);
  street.after_delivery = tap;

  const wire::Identity identity = street.fleet.issue(wire::Role::kCar, raw(car), street.entropy);
  JoinAttempt join{{identity, offer->credential.exchange_key, street.entropy},
                   {Datagram::Path::kDirect,
                    Street::address_of(car),
                    {},
                    wire::begin_direct(wire::Kind::kJoin, offer->stream, car)}};
  Bytes& bytes = join.datagram.bytes;
  join.initiator.write_first(bytes, wire::encode(wire::Join{.offer_number = offer->number}), bytes);
  bytes = wire::stamp_join(bytes, join.initiator.first_key(), wire::timestamp_of(street.now()));
  return join;
}

inline wire::Welcome join_by_hand(Street& street, CarId car) {
  const JoinAttempt join = prepare_join(street, car);
  const Datagram welcome = street.inject(join.datagram).at(0);
  const wire::Finished finished =
      join.initiator.read_second(wire::parse_direct(welcome.bytes).value().body).value();
  return wire::parse_welcome(finished.payload).value();
}

}  // namespace sidelink::test
