using System;

namespace TandemKV
{
    /// <summary>
    /// An immutable range of a collection's items, or of a record's fields. The inclusive bounds apply
    /// first. Then, in the direction, the cursor, the offset and the limit do.
    /// </summary>
    public sealed class Selection
    {
        private RangeUnit unit;
        private Bound minimum;
        private Bound maximum;
        private Direction direction;
        private Bytes cursor;
        private long offset;
        private long limit = long.MaxValue;
        private bool deletesEmptyList;

        private Selection()
        {
        }

        public static Selection SelectAll() => new Selection();

        /// <summary>Counts from 0 in the direction. A negative index counts from the other end.</summary>
        public static Selection SelectIndexes(long firstIndex, long lastIndex) =>
            SelectIntegers(RangeUnit.Index, firstIndex, lastIndex);

        public static Selection SelectSequenceNumbers(long minimum, long maximum = long.MaxValue) =>
            SelectIntegers(RangeUnit.SequenceNumber, minimum, maximum);

        public static Selection SelectScores(double minimum, double maximum) => new Selection
        {
            unit = RangeUnit.Score,
            minimum = new Bound { IsPresent = true, Score = minimum },
            maximum = new Bound { IsPresent = true, Score = maximum },
        };

        public static Selection SelectNamesFrom(Bytes minimum) =>
            new Selection { unit = RangeUnit.Name, minimum = new Bound { IsPresent = true, Name = minimum.Copy() } };

        public static Selection SelectNames(Bytes minimum, Bytes maximum) =>
            SelectNamesFrom(minimum).Copy(copy => copy.maximum = new Bound { IsPresent = true, Name = maximum.Copy() });

        public Selection ExcludeMinimum() => Copy(copy => copy.minimum.IsExclusive = true);

        public Selection ExcludeMaximum() => Copy(copy => copy.maximum.IsExclusive = true);

        public Selection WithDirection(Direction value) => Copy(copy => copy.direction = value);

        /// <summary>Continues after the page whose result has this value.</summary>
        public Selection WithCursor(Bytes value) => Copy(copy => copy.cursor = value.Copy());

        public Selection WithOffset(long itemCount) => Copy(copy => copy.offset = itemCount);

        public Selection WithLimit(long itemCount) => Copy(copy => copy.limit = itemCount);

        /// <summary>Makes a removal delete a list that it empties.</summary>
        public Selection DeleteEmptyList() => Copy(copy => copy.deletesEmptyList = true);

        internal void WriteTo(Encoder output)
        {
            output.WriteNumber((long)unit);
            minimum.WriteTo(output);
            maximum.WriteTo(output);
            output.WriteNumber((long)direction).WriteBytes(cursor).WriteNumber(offset).WriteNumber(limit)
                .WriteFlag(deletesEmptyList);
        }

        private static Selection SelectIntegers(RangeUnit unit, long minimum, long maximum) => new Selection
        {
            unit = unit,
            minimum = new Bound { IsPresent = true, Integer = minimum },
            maximum = new Bound { IsPresent = true, Integer = maximum },
        };

        private Selection Copy(Action<Selection> change)
        {
            var copy = (Selection)MemberwiseClone();
            change(copy);
            return copy;
        }

        private struct Bound
        {
            public bool IsPresent;
            public long Integer;
            public double Score;
            public Bytes Name;
            public bool IsExclusive;

            public void WriteTo(Encoder output)
            {
                output.WriteFlag(IsPresent);
                if (IsPresent)
                {
                    output.WriteNumber(Integer).WriteScore(Score).WriteBytes(Name).WriteFlag(IsExclusive);
                }
            }
        }
    }
}
