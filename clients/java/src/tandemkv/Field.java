package tandemkv;

import java.util.List;

/** A field of a record. A list has elements, and the value of a set is its size. */
public record Field(byte[] name, FieldType type, byte[] value, List<byte[]> elements) {}
