// Package tuning fits Go's runtime to a process that handles many small events.
// It changes nothing but speed.
//
// [ForGateway] and [ForServer] choose how many processors to run on, [SpareTheCollector] how often to collect, and a [LoadMeter] says how much
// batching it needs. An [Alarm] begins each batch on time. The rest keeps threads from being woken in vain: sockets that are read
// and written without the scheduler ([Conn], [Socket]) or only once in a batch interval
// ([SocketSet]), and a log that is synced without it ([Holding]). Only Linux has those; elsewhere they fall back on Go's ordinary ways.
package tuning
