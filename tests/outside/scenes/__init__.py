"""Small fleets on one loopback, each set up to try one thing: weeks, pictures or a shared channel."""
