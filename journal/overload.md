# Overload at the ledger
