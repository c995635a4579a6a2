package ledger

// OpenStateMachine lets a test open a data directory without a node's background work.
var OpenStateMachine = openStateMachine

// RunNode lets a test load a node's admission controller.
var RunNode = runNode
