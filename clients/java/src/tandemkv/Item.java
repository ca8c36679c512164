package tandemkv;

/** A member of a set or sorted set, or an element of a list. */
public record Item(byte[] value, double score, long sequenceNumber) {}
