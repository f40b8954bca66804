package main

import (
	"cmp"
	"context"
	"errors"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"quayside.example/ledgerwatch/client"
	"quayside.example/ledgerwatch/internal/lab/bench"
)

// watchAll follows every key through a gateway, on a connection of its own.
func watchAll(address string) bench.Watch {
	return func(ctx context.Context) (next func() (*client.Batch, error), err error) {
		d, err := dial(address)
		if err != nil {
			return nil, err
		}
		context.AfterFunc(ctx, func() { _ = d.Close() })
		stream, err := pb.NewWatchClient(d.ClientConn).Watch(ctx)
		if err != nil {
			return nil, err
		}
		next = func() (*client.Batch, error) {
			got, err := stream.Recv()
			if err != nil || got.Canceled {
				return nil, cmp.Or(err, errors.New(got.GetCancelReason()))
			}
			batch := &client.Batch{Through: uint64(got.Header.Revision), Changes: make([]client.Change, len(got.Events))}
			for i, event := range got.Events {
				batch.Changes[i].Revision = uint64(event.Kv.ModRevision)
			}
			return batch, nil
		}
		every := &pb.WatchCreateRequest{Key: []byte{0}, RangeEnd: []byte{0}}
		if err = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: every}}); err == nil {
			_, err = next()
		}
		go func() { // Without writes, only this shows that the watch has caught up.
			for stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: new(pb.WatchProgressRequest)}}) == nil {
				time.Sleep(200 * time.Millisecond)
			}
		}()
		return next, err
	}
}
