"""Write the cleanTable of table_test.go as pandas, pyarrow and DuckDB export it. Run it in this directory."""

from decimal import Decimal

import duckdb
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq

tokens = [pair * 32 for pair in ("a1", "b2", "a1", "c3")]
frame = pd.DataFrame(
    {
        "token": tokens,
        "Admitted": pd.to_datetime(["2030-01-31 00:00", "2030-02-01 06:30", None, "2030-12-03 00:00"]),
        "city": pd.Categorical(["Zürich", "Basel, BS", None, "None"]),
        "died": [0, 1, None, 0],
        "Length of stay": [1234.5, -0.1, None, 7],
        "unused": [[1], [], None, [2, 3]],
    }
)
frame.to_parquet("pandas.parquet")
duckdb.sql(
    """copy (select unhex(token) as token, admitted::timestamptz as admitted, city, died::boolean as died,
    "Length of stay"::decimal(9, 2) as length_of_stay from frame) to 'duckdb.parquet' (compression zstd)"""
)
arrow_table = pa.table(
    {
        "token": pa.array([bytes.fromhex(token) for token in tokens], pa.binary(32)),
        "admitted": pa.array(frame["Admitted"]),
        "city": ["Zürich", "Basel, BS", "", "None"],
        "died": pa.array([0, 1, None, 0], pa.uint8()),
        "length_of_stay": pa.array([Decimal("1234.5"), Decimal("-0.1"), None, Decimal(7)], pa.decimal128(38, 10)),
    }
)
pq.write_table(arrow_table, "spark.parquet", use_deprecated_int96_timestamps=True, row_group_size=3, compression="gzip")
arrow_table = arrow_table.set_column(4, "length_of_stay", pa.array([1234.5, -0.1, float("nan"), 7], pa.float32()))
arrow_table = arrow_table.set_column(1, "admitted", [["2030-01-31", "2030-02-01T06:30:00Z", None, "2030-12-03"]])
pq.write_table(arrow_table, "arrow.parquet", data_page_version="2.0", use_dictionary=False, compression="lz4")
