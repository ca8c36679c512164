package tandemkv;

/** One step of a write. */
public record Change(ChangeKind kind, byte[] field, byte[] value, long integer, double score) {}
