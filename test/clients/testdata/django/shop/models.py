from django.db import models


class Supplier(models.Model):
    name = models.CharField(max_length=40, unique=True)
    details = models.JSONField(default=dict)


class Offer(models.Model):
    supplier = models.ForeignKey(Supplier, on_delete=models.CASCADE)
    price = models.DecimalField(max_digits=8, decimal_places=2)
    quantity = models.PositiveIntegerField(default=1)
    created = models.DateTimeField(db_index=True)
    lead_time = models.DurationField(null=True)

    class Meta:
        constraints = [models.CheckConstraint(check=models.Q(price__gt=0), name="positive_price")]
