# One IPv4 packet crashes a client of IPv6 nodes

Found by a model-labelled review, before any release. It needs `datagram_clients`, and no credential.

**Cause.** A client has one UDP socket per address family, and opens each on demand. Its IPv6 socket also receives IPv4 packets. The Reset for one of an unknown stream went to the IPv4 socket, which was null.

**Fix.** A packet is ignored unless the socket that has received it is the one for its source. `IPV6_V6ONLY` would leave IPv6 packets with a mapped source address.

**Test.** `DatagramTransportTest.ClientIgnoresPacketOfAnotherAddressFamily`.
