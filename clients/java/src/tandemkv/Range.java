package tandemkv;

import java.util.Objects;
import java.util.function.Consumer;

/**
 * An immutable selection of a collection's items, or of a record's fields. The inclusive bounds
 * apply first. Then, in the direction, the cursor, the offset and the limit do.
 */
public final class Range {
  private record Bound(long integer, double score, byte[] name) {}

  private final int unit;
  private final Bound minimum;
  private final Bound maximum;
  private boolean excludesMinimum;
  private boolean excludesMaximum;
  private Direction direction = Direction.ASCENDING;
  private byte[] cursor = Encoder.EMPTY;
  private long offset;
  private long limit = Long.MAX_VALUE;
  private boolean deletesEmptyList;

  private Range(int unit, Bound minimum, Bound maximum) {
    this.unit = unit;
    this.minimum = minimum;
    this.maximum = maximum;
  }

  public static Range selectAll() {
    return new Range(RangeUnit.INDEX, null, null);
  }

  /** Counts from 0 in the direction. A negative index counts from the other end. */
  public static Range selectIndexes(long firstIndex, long lastIndex) {
    return new Range(RangeUnit.INDEX, makeBound(firstIndex), makeBound(lastIndex));
  }

  public static Range selectSequenceNumbers(long minimum, long maximum) {
    return new Range(RangeUnit.SEQUENCE_NUMBER, makeBound(minimum), makeBound(maximum));
  }

  public static Range selectScores(double minimum, double maximum) {
    return new Range(RangeUnit.SCORE, new Bound(0, minimum, Encoder.EMPTY),
        new Bound(0, maximum, Encoder.EMPTY));
  }

  public static Range selectNames(byte[] minimum, byte[] maximum) {
    return new Range(RangeUnit.NAME, makeBound(minimum), makeBound(maximum));
  }

  public static Range selectNames(String minimum, String maximum) {
    return selectNames(Encoder.encodeText(minimum), Encoder.encodeText(maximum));
  }

  public static Range selectNamesFrom(byte[] minimum) {
    return new Range(RangeUnit.NAME, makeBound(minimum), null);
  }

  public static Range selectNamesFrom(String minimum) {
    return selectNamesFrom(Encoder.encodeText(minimum));
  }

  public Range excludeMinimum() {
    return copyRange(copy -> copy.excludesMinimum = true);
  }

  public Range excludeMaximum() {
    return copyRange(copy -> copy.excludesMaximum = true);
  }

  public Range withDirection(Direction value) {
    return copyRange(copy -> copy.direction = Objects.requireNonNull(value, "direction"));
  }

  /** Continues after the page whose result has this value. */
  public Range withCursor(byte[] value) {
    return copyRange(copy -> copy.cursor = value.clone());
  }

  public Range withOffset(long itemCount) {
    return copyRange(copy -> copy.offset = itemCount);
  }

  public Range withLimit(long itemCount) {
    return copyRange(copy -> copy.limit = itemCount);
  }

  /** Makes a removal delete a list that it empties. */
  public Range deleteEmptyList() {
    return copyRange(copy -> copy.deletesEmptyList = true);
  }

  Encoder encodeRange() {
    Encoder output = new Encoder().writeNumber(unit);
    writeBound(output, minimum, excludesMinimum);
    writeBound(output, maximum, excludesMaximum);
    output.writeNumber(direction.getValue()).writeBytes(cursor).writeNumber(offset);
    return output.writeNumber(limit).writeFlag(deletesEmptyList);
  }

  private static Bound makeBound(long integer) {
    return new Bound(integer, 0, Encoder.EMPTY);
  }

  private static Bound makeBound(byte[] name) {
    return new Bound(0, 0, name.clone());
  }

  private static void writeBound(Encoder output, Bound bound, boolean isExclusive) {
    output.writeFlag(bound != null);
    if (bound != null) {
      output.writeNumber(bound.integer).writeScore(bound.score).writeBytes(bound.name);
      output.writeFlag(isExclusive);
    }
  }

  private Range copyRange(Consumer<Range> change) {
    Range copy = new Range(unit, minimum, maximum);
    copy.excludesMinimum = excludesMinimum;
    copy.excludesMaximum = excludesMaximum;
    copy.direction = direction;
    copy.cursor = cursor;
    copy.offset = offset;
    copy.limit = limit;
    copy.deletesEmptyList = deletesEmptyList;
    change.accept(copy);
    return copy;
  }
}
