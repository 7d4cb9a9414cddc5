"""Rows of figures, as text."""

Row = dict[str, float | str | None]


def text_of(value: float | str | None) -> str:
    if value is None or isinstance(value, str):
        return value or "-"
    return f"{value:.0f}" if abs(value) >= 100 or value == int(value) else f"{value:.{1 if abs(value) >= 10 else 2}f}"


def table(rows: list[Row], columns: list[str]) -> str:
    columns = [name for name in columns if any(row.get(name) is not None for row in rows)]
    cells = [columns, *([text_of(row.get(name)) for name in columns] for row in rows)]
    widths = [max(map(len, column)) for column in zip(*cells)]
    return "\n".join("  ".join(cell.rjust(width) for cell, width in zip(line, widths)) for line in cells)
