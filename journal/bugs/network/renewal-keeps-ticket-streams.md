# The renewal of a node's certificate closed no stream of a void ticket

**Found by** a model-labelled tester, with `node_renewal_keeps_ticket_streams`.

**How it showed.** The manual says that such streams close within 10 s. They stayed open.

**Cause.** A stream was tested only against the authorities.

**Fix.** A node numbers its ticket keys, and revokes the streams that it accepted under an earlier one. The alternative was to withdraw the sentence.

**Cost.** A renewal, and so step 2 of a replacement of the authority, makes each UDP client reconnect within 10 s. One without a TCP connection needs a handshake with certificates.

**Test.** `SecureDatagramTest.NodeClosesTheStreamsOfItsReplacedTicketKey`.
