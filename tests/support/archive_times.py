"""The times in the arguments and the output of the commands that read an archive."""

import datetime
import re


def format_time(seconds):
    return datetime.datetime.fromtimestamp(seconds, datetime.UTC).isoformat(timespec="milliseconds")


def parse_cuts(text):
    """Returns the Unix time and the number of each cut that text names."""
    return [(datetime.datetime.fromisoformat(time_text).timestamp(), int(number))
            for time_text, number in re.findall(r"(\S+Z) \(cut:(\d+)\)", text)]


def parse_cut_times(text):
    """Returns the earliest and the latest time of the cut that a command has read."""
    latest_time = parse_cuts(text)[0][0]
    return latest_time - int(re.search(r"up to (\d+) ms apart", text)[1]) / 1000, latest_time
