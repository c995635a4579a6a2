"""The data set "Diabetes 130-US hospitals for years 1999-2008", as the table that a hospital would export.

Source: John Clore, Krzysztof Cios, Jon DeShazo and Beata Strack (2014), UCI Machine Learning Repository, data set 296,
https://doi.org/10.24432/C5230J. It has one row for each encounter. The label is a readmission within 30 days.
"""

import hmac
from pathlib import Path

import numpy as np
import pandas as pd

from recipes.whitened_regression import BINARY_COLUMN, Column

# These patients died or went to a hospice, so they could not be readmitted.
EXCLUDED_DISCHARGES = [11, 13, 14, 19, 20, 21]
DISCHARGES = {
    "to_nursing_facility": [3, 4, 24],
    "to_home_care": [6, 8],
    "to_other_hospital": [2, 5, 23, 28],
    "to_rehabilitation": [22],
    "to_unknown": [18, 25],
}
# The ranges of ICD-9 codes of the primary diagnosis.
DIAGNOSES = {
    "circulatory": (390, 460),
    "respiratory": (460, 520),
    "digestive": (520, 580),
    "diabetes": (250, 251),
    "injury": (800, 1000),
    "musculoskeletal": (710, 740),
    "genitourinary": (580, 630),
}
LOGGED_COUNTS = ["time_in_hospital", "num_medications", "number_outpatient", "number_emergency", "number_inpatient"]

LABEL = "readmitted"
# The features that are not binary.
NUMERIC_FEATURES = {
    "x_age": Column(0, 100, center=65, scale=20),
    "x_log_time_in_hospital": Column(0, 3, center=1.5, scale=0.5),
    "x_log_num_medications": Column(0, 5, center=2.5, scale=0.5),
    "x_log_number_outpatient": Column(0, 4, center=0, scale=0.5),
    "x_log_number_emergency": Column(0, 4, center=0, scale=0.5),
    "x_log_number_inpatient": Column(0, 4, center=0, scale=0.5),
    "x_lab_procedures": Column(0, 150, center=40, scale=20),
    "x_procedures": Column(0, 6, center=1, scale=2),
    "x_diagnoses": Column(0, 16, center=7, scale=2),
}


def read_encounters(directory: Path, linkage_key: bytes, hospital_count: int) -> pd.DataFrame:
    """Return the encounters in order of time, with each patient's `token`. The features' names start with "x_".

    No column of the source names a hospital, so the token assigns each patient to one. It also holds out a fifth of
    the patients, as hospitals that share patients must do to agree.
    """
    if not (paths := sorted(directory.glob("diabetic_data.csv*"))):
        raise FileNotFoundError(f"{directory} has no diabetic_data.csv, which is at https://doi.org/10.24432/C5230J")
    source = pd.read_csv(paths[0], dtype={"diag_1": str}, keep_default_na=False, low_memory=False)
    source = source[~source["discharge_disposition_id"].isin(EXCLUDED_DISCHARGES)].sort_values("encounter_id")
    tokens = source["patient_nbr"].map(lambda number: hmac.digest(linkage_key, b"%d" % number, "sha256").hex())
    # The middle of a decade such as "[60-70)".
    age = source["age"].str.extract(r"(\d+)", expand=False).astype(int) + 5
    encounters = source[["race", "gender", "time_in_hospital", "num_medications"]].assign(
        token=tokens,
        hospital=tokens.map(lambda token: int(token[:8], 16) % hospital_count),
        held_out=tokens.map(lambda token: int(int(token[8:16], 16) % 5 == 0)),
        age=age,
        age_group=np.select([age < 60, age < 80], ["under 60", "60 to 79"], "80 or over"),
        readmitted=(source["readmitted"] == "<30").astype(int),
    )
    return encounters.join(compute_features(source, age).add_prefix("x_")).reset_index(drop=True)


def list_features(encounters: pd.DataFrame) -> dict[str, Column]:
    return {name: NUMERIC_FEATURES.get(name, BINARY_COLUMN) for name in encounters.columns if name.startswith("x_")}


def compute_features(source: pd.DataFrame, age: pd.Series) -> pd.DataFrame:
    """Each feature depends on one encounter alone."""
    code = pd.to_numeric(source["diag_1"], errors="coerce")
    features = {
        "age": age,
        **{f"log_{name}": np.log1p(source[name]) for name in LOGGED_COUNTS},
        "lab_procedures": source["num_lab_procedures"],
        "procedures": source["num_procedures"],
        "diagnoses": source["number_diagnoses"],
        "male": source["gender"] == "Male",
        "elective": source["admission_type_id"] == 3,
        "urgent": source["admission_type_id"] == 2,
        "from_emergency_room": source["admission_source_id"] == 7,
        **{name: source["discharge_disposition_id"].isin(values) for name, values in DISCHARGES.items()},
        **{name: (code >= lower) & (code < upper) for name, (lower, upper) in DIAGNOSES.items()},
        "a1c_measured": source["A1Cresult"] != "None",
        "a1c_high": source["A1Cresult"].isin([">7", ">8"]),
        "glucose_measured": source["max_glu_serum"] != "None",
        "insulin": source["insulin"] != "No",
        "insulin_changed": source["insulin"].isin(["Up", "Down"]),
        "metformin": source["metformin"] != "No",
        "sulfonylurea": (source[["glipizide", "glyburide", "glimepiride"]] != "No").any(axis=1),
        "medication_changed": source["change"] == "Ch",
        "diabetes_medication": source["diabetesMed"] == "Yes",
    }
    return pd.DataFrame(features).astype(float)
