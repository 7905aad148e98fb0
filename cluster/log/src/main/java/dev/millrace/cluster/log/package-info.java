/**
 * The replicated log: batches of records on three disks each, and the ticks that order them on every disk.
 *
 * <ul>
 *   <li><b>In.</b> {@code Intake} admits and parses a request, {@code Packer} packs it into a batch, and {@code Copier}
 *       sends that to the holders that {@code HolderChoice} picks. After two syncs it goes to the sequencer.
 *   <li><b>Kept.</b> {@code BatchStore} and {@code TickStore} each keep their part in a {@code LabelledLog}.
 *   <li><b>Repaired.</b> {@code Auditor} compares this disk with what the ticks and {@code Placement} say it holds, and
 *       {@code Repairs} fetches the rest. No node tracks another's disk, so an empty or old one needs no special case.
 *   <li><b>Out.</b> {@code Batches} finds a batch wherever it is, and {@code PageReader} reads a stream by offset.
 * </ul>
 */
package dev.millrace.cluster.log;
