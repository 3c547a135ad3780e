package bucket

import (
	"cmp"
	"slices"

	"github.com/tevora-clearing/tessera/internal/replica/storage"
)

const (
	// mergeGrowthFactor is how many times its largest source a merged run must be. It is lower than that of
	// the local index, because each run costs a search two requests.
	mergeGrowthFactor = 4
	// maxSources bounds a job's memory and its time per posting.
	maxSources = 32
)

// indexJob writes a run shard by shard, from the stored runs within its heights or, without those, from the local
// index. The root records its progress, so a restart or a lost disk does not repeat a merge of terabytes.
type indexJob struct {
	// Output has an estimated size until it is complete.
	Output       run    `json:"output"`
	NextShard    uint64 `json:"next_shard"`
	WrittenBytes int64  `json:"written_bytes"`
}

func (j indexJob) estimateRemainingBytes() int64 {
	return j.Output.SizeBytes / int64(j.Output.countShards()) * int64(j.Output.countShards()-j.NextShard)
}

func (a *Archive) planRun(current *root, heights storage.HeightRange, lastTime, sizeBytes int64) indexJob {
	output := run{HeightRange: heights, Generation: current.Generation, IndexVersion: storage.IndexVersion, LastTime: lastTime, PartBytes: a.partBytes, SizeBytes: sizeBytes}
	for sizeBytes>>output.ShardBits > a.shardBytes {
		output.ShardBits++
	}
	return indexJob{Output: output}
}

// selectJob returns the started or new job with the least work, so that a long merge delays no other.
func (a *Archive) selectJob(current *root) (job indexJob, isFound bool) {
	jobs := slices.Concat(current.Jobs, a.planUploads(current), a.planMerges(current))
	if len(jobs) == 0 {
		return job, false
	}
	return slices.MinFunc(jobs, func(first, second indexJob) int {
		return cmp.Compare(first.estimateRemainingBytes(), second.estimateRemainingBytes())
	}), true
}

// listUnindexedHeights returns the stored blocks that have neither a run nor a job.
func (r *root) listUnindexedHeights() storage.HeightSet {
	heights := r.Blocks.Subtract(r.collectIndexedHeights()...)
	for _, job := range r.Jobs {
		heights = heights.Subtract(job.Output.HeightRange)
	}
	return heights
}

// planUploads returns a job for the first adjacent local runs of each unindexed range.
func (a *Archive) planUploads(current *root) (jobs []indexJob) {
	for _, unindexed := range current.listUnindexedHeights() {
		var heights storage.HeightSet
		var lastTime, sizeBytes int64
		sources := slices.DeleteFunc(a.store.ListLocalRuns(), func(local storage.LocalRun) bool { return !local.Overlaps(unindexed) || a.awaitsBlocks(current, local) })
		for _, local := range sources[:min(len(sources), maxSources)] {
			if len(heights) > 0 && heights.GetEndHeight() != local.FirstHeight {
				break
			}
			used := storage.HeightSet{local.HeightRange}.Intersect(unindexed)
			heights.AddRange(used[0])
			lastTime = local.LastTime
			sizeBytes += int64(float64(local.SizeBytes) * float64(used.CountHeights()) / float64(local.EndHeight-local.FirstHeight))
		}
		if len(heights) > 0 {
			jobs = append(jobs, a.planRun(current, heights[0], lastTime, sizeBytes))
		}
	}
	return jobs
}

// awaitsBlocks postpones a large run whose files are still being uploaded. An upload of a part of its heights reads all of it.
func (a *Archive) awaitsBlocks(current *root, local storage.LocalRun) bool {
	return local.SizeBytes > a.shardBytes && !current.Blocks.ContainsRange(local.HeightRange) && len(a.store.ListUploadBacklog(maxUploadBatch)) == maxUploadBatch
}

// planMerges returns a job for each sequence of adjacent runs that is worth a merge.
func (a *Archive) planMerges(current *root) (jobs []indexJob) {
	for first, start := range current.Runs {
		var totalBytes, largestBytes int64
		var shardBits uint8
		endHeight := start.FirstHeight
		for _, source := range current.Runs[first:min(len(current.Runs), first+maxSources)] {
			isMerging := slices.ContainsFunc(current.Jobs, func(job indexJob) bool { return job.Output.Overlaps(source.HeightRange) })
			if isMerging || source.FirstHeight != endHeight {
				break
			}
			totalBytes, largestBytes, endHeight = totalBytes+source.SizeBytes, max(largestBytes, source.SizeBytes), source.EndHeight
			shardBits = max(shardBits, source.ShardBits)
			if totalBytes >= mergeGrowthFactor*largestBytes {
				job := a.planRun(current, newRange(start.FirstHeight, endHeight), source.LastTime, totalBytes)
				job.Output.ShardBits = max(job.Output.ShardBits, shardBits) // Each of its shards then reads one of each source.
				jobs = append(jobs, job)
				break
			}
		}
	}
	return jobs
}
