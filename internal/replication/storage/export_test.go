package storage

var ReadVersion1Log = Group.readVersion1Log
