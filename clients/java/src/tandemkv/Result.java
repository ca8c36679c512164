package tandemkv;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.OptionalLong;

/** The result of one operation. value is null if it is absent, and an integer is decimal text. */
public record Result(
    byte[] value, boolean isSkipped, List<byte[]> elements, List<Field> fields, List<Item> items) {
  /** Returns the value as UTF-8 text, or null if it is absent. */
  public String getText() {
    return value == null ? null : new String(value, StandardCharsets.UTF_8);
  }

  /** Returns the value as an integer, unless it is absent. Throws for other text. */
  public OptionalLong getInteger() {
    return value == null ? OptionalLong.empty() : OptionalLong.of(Long.parseLong(getText()));
  }
}
