# Codecs without reflection, for the messages that every replica handles for each transaction.
version: v2
inputs:
  - directory: api
    paths:
      - api/pomona/peer/v1/peer.proto
      - api/pomona/state/v1/decision.proto
      - api/pomona/state/v1/history.proto
      - api/pomona/state/v1/grant.proto
      - api/pomona/state/v1/growth.proto
      - api/pomona/state/v1/shard.proto
      - api/pomona/state/v1/tuning.proto
      - api/pomona/state/v1/restore.proto
      - api/pomona/v1/outcome.proto
plugins:
  - local: [go, tool, protoc-gen-go-vtproto]
    out: api
    opt: [paths=source_relative, features=size+marshal+unmarshal]
