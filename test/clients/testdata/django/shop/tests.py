from datetime import datetime, timedelta, timezone
from decimal import Decimal

from django.db import IntegrityError, connection, transaction
from django.db.models import Avg, Count, DateTimeField, Exists, ExpressionWrapper, F, OuterRef, Subquery, Sum, Window
from django.db.models.functions import Rank, TruncQuarter, TruncWeek
from django.test import TransactionTestCase

from .models import Offer, Supplier

NEW_YEAR = datetime(2026, 12, 31, 23, 30, tzinfo=timezone.utc)


class OfferTests(TransactionTestCase):
    def setUp(self):
        self.supplier = Supplier.objects.create(name="Åsa", details={"ports": ["Oslo"], "rating": 4})
        Supplier.objects.create(name="Idle")
        Offer.objects.bulk_create(
            Offer(supplier=self.supplier, price=price, created=NEW_YEAR, lead_time=timedelta(days=2)) for price in ("10.50", "20.00")
        )

    def test_aggregates_and_subqueries(self):
        totals = Offer.objects.aggregate(total=Sum(F("price") * F("quantity")), mean=Avg("price"))
        self.assertEqual(totals, {"total": Decimal("30.50"), "mean": Decimal("15.25")})
        offers = Offer.objects.filter(supplier=OuterRef("pk"))
        suppliers = Supplier.objects.filter(Exists(offers)).annotate(lowest=Subquery(offers.order_by("price").values("price")[:1]))
        self.assertEqual(list(suppliers.annotate(count=Count("offer")).values_list("name", "lowest", "count")), [("Åsa", Decimal("10.50"), 2)])
        ranked = Offer.objects.annotate(rank=Window(Rank(), order_by=F("price").desc())).order_by("price")
        self.assertEqual([offer.rank for offer in ranked], [2, 1])

    def test_dates_in_a_named_time_zone(self):
        due = ExpressionWrapper(F("created") + F("lead_time"), DateTimeField())
        offer = Offer.objects.filter(created__day=1).annotate(quarter=TruncQuarter("created"), week=TruncWeek("created"), due=due).first()
        self.assertEqual(offer.quarter.isoformat(), "2027-01-01T00:00:00+01:00")
        self.assertEqual(offer.week.isoformat(), "2026-12-28T00:00:00+01:00")
        self.assertEqual(offer.due, NEW_YEAR + timedelta(days=2))

    def test_lookups(self):
        for lookup in (
            {"details__ports__0": "Oslo"}, {"details__rating__gt": 3}, {"details__has_key": "ports"}, {"details__contains": {"rating": 4}},
            {"name__iexact": "åSA"}, {"name__startswith": "Å"}, {"name__regex": r"^\w{3}$"},
        ):
            self.assertEqual(Supplier.objects.get(**lookup), self.supplier, lookup)

    def test_constraints_and_savepoints(self):
        with transaction.atomic():
            Offer.objects.select_for_update().update(quantity=F("quantity") + 1)
            with self.assertRaises(IntegrityError), transaction.atomic():
                Offer.objects.update(price=0)
            self.assertEqual(Supplier.objects.get_or_create(name="ÅSA"), (self.supplier, False))
        self.assertEqual(Offer.objects.filter(quantity=2).count(), 2)
        with connection.cursor() as cursor:
            self.assertEqual(connection.introspection.get_constraints(cursor, "shop_offer")["positive_price"]["columns"], ["price"])
